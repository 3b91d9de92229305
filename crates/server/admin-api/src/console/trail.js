// Follows a delivered message through an account's history. Only a delivery has the Message-ID.
// Later events name a folder and UIDs, which is not always enough. Such an event comes with its doubt.

/** @typedef {import("./api.js").AccountEvent} AccountEvent */

/**
 * Where a copy of the message is.
 * @typedef {object} Place
 * @property {string} folder
 * @property {number} uid
 * @property {{name: string, until: number}[]} formerNames Of its folder.
 * @property {Step} [origin] What brought it there.
 * @property {Step[]} suspects What may have removed it.
 */

/** @typedef {{event: AccountEvent, place?: Place, doubt?: string, isRefuted?: boolean}} Step */

/** The kinds of event that can happen to a message. Renames count even from before its delivery. */
export const LATER_KINDS = ["append", "copy", "move", "mark_deleted", "expunge", "folder_delete", "admin"];

const DOUBTS = {
  cut: "Its list of UIDs is cut short, so it may not concern this message.",
  name: "A folder of that name was renamed during this session, so it may concern another folder.",
  origin: "It concerns this message only if the earlier event that is in doubt does.",
  renumbered: "The message got a new UID, which is not on record. Search for the new folder's name.",
  putBack: "This may have brought the message back under a new UID, which is not on record. Search for its folder.",
};

/** @type {(event: AccountEvent, text: string) => boolean} */
export const deliversId = ({ event, message_id }, text) =>
  event === "delivery" && typeof message_id === "string" && message_id.toLowerCase().includes(text.toLowerCase());

/**
 * Those of `others` that concern the delivered messages or their copies, or may do so.
 * @param {AccountEvent[]} deliveries
 * @param {AccountEvent[]} others
 * @returns {AccountEvent[]}
 */
export function follow(deliveries, others) {
  const trail = new Trail();
  for (const event of [...deliveries, ...others].sort((a, b) => a.time.localeCompare(b.time))) trail.take(event);
  return trail.events();
}

class Trail {
  /** @type {Place[]} */
  places = [];
  /** @type {Step[]} */
  steps = [];
  /** @type {AccountEvent[]} */
  renames = [];
  /** @type {Step[]} */
  withdrawals = [];

  /** @param {AccountEvent} event */
  take(event) {
    if (event.event === "delivery") {
      for (const it of /** @type {Place[]} */ (event.saved ?? [])) this.addPlace(it.folder, it.uid, undefined);
    } else if (event.event === "admin") {
      if (this.steps.length > 0 && mayPutMailBack(event)) this.steps.push({ event, doubt: DOUBTS.putBack });
    } else if (event.event === "append") {
      if (event.protocol === "reinstatement") this.reinstate(event);
    } else if (event.event === "folder_rename" && event.folder !== "INBOX") {
      this.rename(event);
    } else if (event.event.startsWith("folder_")) {
      // Renaming INBOX moves its messages out, and leaves the folder and its children.
      const doubt = event.event === "folder_rename" ? DOUBTS.renumbered : undefined;
      for (const place of this.places.filter((it) => it.folder === event.folder)) this.remove({ event, place, doubt });
    } else {
      for (const place of [...this.places]) this.actOn(place, event);
    }
  }

  /** @type {(folder: string, uid: number, origin: Step | undefined) => void} */
  addPlace(folder, uid, origin) {
    this.places.push({ folder, uid, origin, formerNames: [], suspects: [] });
  }

  /** @type {(step: Step & {place: Place}) => void} */
  remove(step) {
    this.steps.push(step);
    if (step.event.outcome !== "ok") return;
    this.places = this.places.filter((it) => it !== step.place);
    // A UID leaves its folder only once.
    for (const suspect of step.place.suspects) suspect.isRefuted = true;
  }

  /** @param {AccountEvent} event */
  rename(event) {
    this.renames.push(event);
    for (const place of this.places.filter((it) => isWithin(it.folder, event.folder))) {
      const [step, name] = [{ event, place }, String(event.to) + place.folder.slice(String(event.folder).length)];
      this.steps.push(step);
      if (event.outcome === "ok") {
        place.formerNames.push({ name: place.folder, until: Date.parse(event.time) });
        place.folder = name;
      } else {
        this.addPlace(name, place.uid, step);
      }
    }
  }

  /** @param {AccountEvent} event */
  reinstate(event) {
    const withdrawal = this.withdrawals.find((it) => it.event.app === event.app);
    if (!withdrawal) return;
    const step = { event, place: withdrawal.place };
    this.steps.push(step);
    if (typeof event.uids === "string") this.addPlace(String(event.folder), parseInt(event.uids), step);
  }

  /** @type {(place: Place, event: AccountEvent) => void} */
  actOn(place, event) {
    // An IMAP session's events name the folder as it was called when the session selected it.
    const began = Date.parse(event.time) - (event.protocol === "imap" ? Number(event.session_ms ?? Infinity) : 0);
    const hadName = place.formerNames.some((it) => it.name === event.folder && it.until >= began);
    const rank = rankIn(event.uids, place.uid);
    if ((place.folder !== event.folder && !hadName) || rank === -1) return;
    const wasGivenUp = this.renames.some((it) => isWithin(event.folder, it.folder) && Date.parse(it.time) >= began);
    const doubt = wasGivenUp ? DOUBTS.name : rank === undefined ? DOUBTS.cut : undefined;
    const [step, isRemoval] = [{ event, place, doubt }, ["move", "expunge"].includes(event.event)];
    if (isRemoval && !doubt) this.remove(step);
    else this.steps.push(step);
    if (isRemoval && doubt) place.suspects.push(step);
    if (event.protocol === "withdrawal") this.withdrawals.push(step);
    if (typeof event.to_uids === "string" && rank !== undefined) {
      this.addPlace(String(event.to), parseInt(event.to_uids) + rank, step);
    }
  }

  /** One that surely concerns some copy has no doubt. */
  events() {
    /** @type {Map<AccountEvent, string | undefined>} */
    const doubts = new Map();
    for (const step of this.steps) {
      const earlier = origins(step);
      if ([step, ...earlier].some((it) => it.isRefuted)) continue;
      const doubt = step.doubt ?? (earlier.some((it) => it.doubt) ? DOUBTS.origin : undefined);
      if (!doubts.has(step.event) || !doubt) doubts.set(step.event, doubt);
    }
    return [...doubts].map(([event, doubt]) => (doubt ? { ...event, doubt } : event));
  }
}

/** @param {Step} step */
function origins(step) {
  const found = [];
  for (let it = step.place?.origin; it; it = it.place?.origin) found.push(it);
  return found;
}

/** @type {(name: unknown, parent: unknown) => boolean} */
const isWithin = (name, parent) => `${name}/`.startsWith(`${parent}/`);

/** @param {AccountEvent} event */
function mayPutMailBack({ outcome, path, request }) {
  const { call } = /** @type {{call?: string}} */ (request ?? {});
  const copies = call === "copy mail in" || call === "put back hidden mail";
  return outcome !== "refused" && (copies || String(path).endsWith("/restore"));
}

/**
 * How many of a set such as `1:3,7` come before `uid`, or -1 if the set lacks it.
 * `undefined` if the set is not on record that far.
 * @type {(set: unknown, uid: number) => number | undefined}
 */
function rankIn(set, uid) {
  let before = 0;
  for (const range of String(set ?? "...").split(",")) {
    if (range === "...") return undefined;
    const ends = range.split(":").map(Number);
    const [first, last] = [ends[0], ends[ends.length - 1]];
    if (uid <= last) return uid < first ? -1 : before + uid - first;
    before += last - first + 1;
  }
  return -1;
}
