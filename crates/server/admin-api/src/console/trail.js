// Follows a delivered message through an account's history. Only a delivery has the Message-ID.
// Later events name a folder and UIDs.

/** @typedef {import("./api.js").AccountEvent} AccountEvent */
/** @typedef {{folder: string, uid: number}} Place */

/** The kinds of event that can happen to a message. */
export const LATER_KINDS = ["copy", "move", "mark_deleted", "expunge", "folder_create", "folder_rename", "folder_delete"];

/** @type {(event: AccountEvent, text: string) => boolean} */
export const deliversId = ({ event, message_id }, text) =>
  event === "delivery" && typeof message_id === "string" && message_id.toLowerCase().includes(text.toLowerCase());

/**
 * Those of `later` that concern the delivered messages, or their copies.
 * @param {AccountEvent[]} deliveries
 * @param {AccountEvent[]} later
 */
export function follow(deliveries, later) {
  /** @type {Place[]} */
  let places = [];
  /** @type {AccountEvent[]} */
  const trail = [];
  for (const event of [...deliveries, ...later].sort((a, b) => a.time.localeCompare(b.time))) {
    const [kind, folder, to] = [event.event, String(event.folder), String(event.to)];
    const inFolder = places.filter((it) => it.folder === folder);
    if (kind === "delivery") {
      places.push(.../** @type {Place[]} */ (event.saved ?? []));
    } else if (kind === "folder_rename") {
      const moved = places.filter((it) => `${it.folder}/`.startsWith(`${folder}/`));
      if (moved.length > 0) trail.push(event);
      // The old name stays, since a session that had selected the folder goes on using it.
      places.push(...moved.map((it) => ({ ...it, folder: to + it.folder.slice(folder.length) })));
    } else if (kind === "folder_delete" || kind === "folder_create") {
      if (kind === "folder_delete" && inFolder.length > 0) trail.push(event);
      places = places.filter((it) => !inFolder.includes(it));
    } else {
      const named = inFolder.filter((it) => rank(event.uids, it.uid) >= 0);
      // A set that is cut short may have any UID.
      if (named.length > 0 || (inFolder.length > 0 && String(event.uids).endsWith("..."))) trail.push(event);
      if (typeof event.to_uids === "string") {
        const first = parseInt(event.to_uids);
        places.push(...named.map((it) => ({ folder: to, uid: first + rank(event.uids, it.uid) })));
      }
      if (event.outcome === "ok" && (kind === "move" || kind === "expunge")) {
        places = places.filter((it) => !named.includes(it));
      }
    }
  }
  return trail;
}

/**
 * How many of a set such as `1:3,7` come before `uid`, or -1 if the set lacks it.
 * @type {(set: unknown, uid: number) => number}
 */
function rank(set, uid) {
  let before = 0;
  for (const range of String(set).split(",")) {
    const ends = range.split(":").map(Number);
    const [first, last] = [ends[0], ends[ends.length - 1]];
    if (first <= uid && uid <= last) return before + uid - first;
    before += last - first + 1;
  }
  return -1;
}
