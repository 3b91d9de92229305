// One user's account and history.

import { aside, element, fact, missing, moment, number, size, table, warning } from "./view.js";

const NO_MATCH =
  "No event matches that search. Only deliveries record a Message-ID. " +
  "For a message that an app has saved or a migration has brought, search for its folder's name.";
/** A mailbox has little room left with less than a tenth of its quota, or than a usual message. */
const [LITTLE_ROOM_SHARE, LITTLE_ROOM_BYTES] = [0.1, 64 * 1024];

/** @param {import("./api.js").User} user */
export function account(user) {
  const place = [fact("Account", user.address), fact("Database", user.database)];
  if (!user.available) return [...place, fact("State", "its database does not answer")];
  return [
    ...place,
    fact("Logins", user.suspended ? "suspended" : "active"),
    user.has_active_script && fact("Sieve script", user.suspended ? "held back by the suspension" : user.is_script_restrained ? "drops and sends nothing since a forcing or restore" : "runs"),
    fact("Messages", number(user.messages)),
    fact("Size", size(user.bytes)),
    fact("Quota", user.quota_bytes === null ? "none" : size(user.quota_bytes)),
  ];
}

/** @param {{users: string[], next: ?string, unreached_databases?: number[]}} found */
export function matches({ users, next, unreached_databases }) {
  const choices = [...users].sort().map((it) => element("p", "", element("button", "", it)));
  return [
    unreached_databases && warning(`No answer from database ${unreached_databases.join(", ")}.`),
    ...(choices.length > 0 ? choices : [aside("No account's address contains that.")]),
    next && aside("There may be more. Narrow the search, or use `candor user find`."),
  ];
}

/**
 * @param {import("./api.js").User} user
 * @param {import("./api.js").Quarantine | undefined} lost
 * @param {boolean} isHeld
 */
export function restrictions(user, lost, isHeld) {
  const entry = lost?.mailboxes.find((it) => it.address === (user.first_address ?? user.address));
  const isListWhole = lost && lost.mailboxes.length >= lost.mailbox_count;
  return [
    lackOfRoom(user),
    entry && warning(`It is in quarantine: ${entry.reason}`),
    !entry && !isListWhole && warning("Whether it is in quarantine is not known. See `candor status`."),
    isHeld && warning("It is under a legal hold."),
  ];
}

/**
 * Mail that does not fit is refused, so a mailbox can bounce everything and stay below its quota.
 * @param {import("./api.js").User} user
 */
function lackOfRoom({ bytes, quota_bytes }) {
  if (typeof bytes !== "number" || quota_bytes === null) return false;
  const room = quota_bytes - bytes;
  if (room <= 0) return warning("It has used up its quota, so new mail for it is refused.");
  const isLittle = room < Math.max(quota_bytes * LITTLE_ROOM_SHARE, LITTLE_ROOM_BYTES);
  return isLittle && warning(`Only ${size(room)} of its quota is free, so longer mail for it is refused.`);
}

/**
 * @param {import("./api.js").AccountHistory} found
 * @param {boolean} isSearch
 */
export function history({ events, more, unanswered, name_unresolved, garbled, dropped }, isSearch) {
  const none = isSearch ? NO_MATCH : "No events are on record.";
  const heads = ["Time (UTC)", "Event", "Outcome", "Node", "Client", "Details"];
  return [
    element("h2", "", "History"),
    missing(unanswered),
    name_unresolved && warning("A database does not answer. A renamed account's events are under its first address."),
    garbled > 0 && warning(`The disks have garbled ${number(garbled)} records, which may be this account's.`),
    dropped > 0 && warning(`The nodes could not record ${number(dropped)} events, of any account.`),
    events.length > 0 ? table(heads, events.map(row)) : aside(none),
    more && aside("These are the newest. Narrow the search, or use `candor user history`."),
  ];
}

/** @param {import("./api.js").AccountEvent} event */
function row({ time, event, outcome, node, client, doubt, account: _, ...rest }) {
  // `bdi` keeps a right-to-left name from reordering its neighbours.
  const details = Object.entries(rest).map(([name, value]) =>
    element("span", "detail", element("span", "faint", `${name} `), element("bdi", "", plain(value))),
  );
  return [moment(time), event, outcome, node, client, element("div", "", doubt && warning(doubt), ...details)];
}

/** @type {(value: unknown) => string} */
function plain(value) {
  if (Array.isArray(value)) return value.map(plain).join("; ") || "none";
  if (value === null || typeof value !== "object") return String(value);
  const fields = Object.entries(value).map(([name, inner]) => `${name} ${plain(inner)}`);
  return fields.join(", ");
}
