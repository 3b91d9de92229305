// The admin API, as far as the console reads it.

/**
 * @typedef {{copies: number, pages_detected: number, pages_repaired: number, pages_pending: number}} Counts
 * @typedef {Counts & {disk: number, path: ?string, state: string, lies: boolean, fault: ?string,
 *   free_bytes: ?number}} Disk
 * @typedef {Counts & {id: number, rack: ?string, site: ?string, state: string, version: ?string,
 *   actives: number, disks: Disk[]}} Member
 * @typedef {{database: number, from: number, to: number, stage: string, pages: number,
 *   pages_done: number}} Move
 *
 * @typedef {object} Overview
 * @property {string} verdict
 * @property {string} headline
 * @property {{total: number, online: number, healthy: number}} databases
 * @property {string} coordinator
 * @property {number} problem_count
 * @property {{kind: string, severity: string, node: ?number, text: string}[]} problems
 * @property {{name: string, nodes_up: number, gone: boolean, loss_is_survived: boolean,
 *   needs_operator: boolean}[]} [sites]
 * @property {Member[]} nodes
 * @property {Move[]} moves
 * @property {boolean} rebalancing
 * @property {{level: number, under_way: boolean}} upgrade
 * @property {?{to: number}} growth
 * @property {?{lag_ms: ?number, databases_behind: number}} archive
 *
 * @typedef {{count: number, failed: number, p50_ms: number, p99_ms: number}} Timing
 * @typedef {{operations: (Timing & {operation: string})[], nodes: (Timing & {node: number})[],
 *   unanswered: number[]}} Timings
 * @typedef {{mailbox_count: number, mailboxes: {address: string, database: number, reason: string}[]}} Quarantine
 * @typedef {{time: string, node: number, disk: string, database: number, page: ?number, file: string, kind: string,
 *   source: ?string, took_ms: number, detail: ?string}} Incident
 * @typedef {{incidents: Incident[], more: boolean, unanswered: number[], garbled: number,
 *   dropped: number}} Incidents
 * @typedef {{address: string, database: number, available: boolean, messages: ?number, bytes: ?number,
 *   suspended: ?boolean, has_active_script: ?boolean, is_script_restrained?: boolean,
 *   quota_bytes: ?number, first_address?: string}} User
 * @typedef {{time: string, event: string, outcome: string, node: number, client?: string, doubt?: string}
 *   & Record<string, unknown>} AccountEvent
 * @typedef {{events: AccountEvent[], more: boolean, unanswered: number[], name_unresolved: boolean,
 *   garbled: number, dropped: number}} AccountHistory
 */

const TOKEN_KEY = "candor-token";
const TIMEOUT_MS = 20_000;

export const token = {
  isSet: () => sessionStorage.getItem(TOKEN_KEY) !== null,
  set: (/** @type {string} */ text) => sessionStorage.setItem(TOKEN_KEY, text),
  forget: () => sessionStorage.removeItem(TOKEN_KEY),
};

/**
 * A wrong token also fires `refused` on the window.
 * @param {string} path What follows `/v1/`.
 * @returns {Promise<any>}
 */
export async function ask(path) {
  const used = sessionStorage.getItem(TOKEN_KEY);
  // A look-up may go on after a sign-out.
  if (used === null) throw new Error("signed out");
  const timeout = new AbortController();
  setTimeout(() => timeout.abort(new Error("the node does not answer")), TIMEOUT_MS);
  const headers = { Authorization: `Bearer ${used}` };
  const answer = await fetch(`v1/${path}`, { headers, signal: timeout.signal, cache: "no-store" });
  if (answer.ok) return answer.json();
  if (answer.status === 401 && used === sessionStorage.getItem(TOKEN_KEY)) dispatchEvent(new Event("refused"));
  const { error } = await answer.json().catch(() => ({}));
  throw new Error(error ?? `HTTP ${answer.status}`);
}
