// The fleet's page.

import { aside, byId, element, fact, missing, number, show, size, table } from "./view.js";

/** @typedef {import("./api.js").Overview} Overview */
/** @typedef {import("./api.js").Member} Member */

const MAX_ROWS = 50;

/** @type {number | undefined} */
let chosenNode;

/** @param {Overview} fleet */
export function showOverview(fleet) {
  const unlisted = fleet.problem_count - fleet.problems.length;
  const problems = fleet.problems.map((it) => element("p", `marked ${it.severity}`, it.text));
  document.title = `Candor: ${fleet.verdict}`;
  show("verdict", element("h1", `marked ${fleet.verdict}`, fleet.headline));
  show("problems", ...problems, unlisted > 0 && aside(`And ${number(unlisted)} more.`));
  const isCut = byId("problems").scrollHeight > byId("problems").clientHeight;
  show("problems-note", isCut && aside(`The list above has ${number(problems.length)} lines. Scroll it for the rest.`));
  show("facts", ...facts(fleet));
  show("moves", ...moves(fleet));
  showNodes(fleet);
}

/** @type {(fleet: Overview, id: number) => void} */
export function chooseNode(fleet, id) {
  chosenNode = id === chosenNode ? undefined : id;
  showNodes(fleet);
}

/** @param {Overview} fleet */
function facts({ databases, nodes, upgrade, archive, growth, coordinator, sites = [] }) {
  /** @param {"pages_pending" | "pages_repaired"} count */
  const total = (count) => number(nodes.reduce((sum, node) => sum + node[count], 0));
  const liars = nodes.flatMap((node) =>
    node.disks.filter((it) => it.lies).map((it) => `node ${node.id}, disk ${it.disk}`),
  );
  const versions = [...new Set(nodes.flatMap((it) => it.version ?? []))].join(", ");
  const online = `${number(databases.online)} of ${number(databases.total)} online`;
  const lag = typeof archive?.lag_ms === "number" ? `${number(archive.lag_ms / 1000)} s behind` : "unknown";
  const behind = archive?.databases_behind && `not up to date for ${number(archive.databases_behind)} databases`;
  const scope = nodes.some((it) => it.state === "down") ? " on the nodes that answer" : "";
  return [
    fact("Databases", `${online}, ${number(databases.healthy)} healthy`),
    ...sites.map(({ name, nodes_up, gone, loss_is_survived, needs_operator }) => {
      const how = needs_operator ? ", after a command" : "";
      const loss = loss_is_survived ? `its loss would be survived${how}` : "its loss would NOT be survived";
      return fact(`Site ${name}`, gone ? "gone" : nodes_up ? loss : "down");
    }),
    growth && fact("Growing to", `${number(growth.to)} databases`),
    fact(`Disks that keep lying${scope}`, liars.join("; ") || "none"),
    fact(
      `Damaged pages${scope}, since each node's start`,
      `${total("pages_pending")} to repair, ${total("pages_repaired")} repaired`,
    ),
    fact(upgrade.under_way ? "Upgrade under way" : "Release", `${versions}, level ${upgrade.level}`),
    fact("Archive", archive ? behind || lag : "none"),
    fact("Coordinator", coordinator.replace("_", "-")),
  ];
}

/** @param {Overview} fleet */
function showNodes({ nodes, problems }) {
  // Without racks, each node counts as one of its own.
  const rackOf = (/** @type {Member} */ { id, rack, site }) =>
    [site, rack !== `node ${id}` && rack].filter(Boolean).join(", ");
  const names = [...new Set(nodes.map(rackOf))];
  names.sort(new Intl.Collator("en", { numeric: true }).compare);
  const troubled = new Set(problems.filter((it) => it.severity !== "note").map((it) => it.node));
  const racks = names.map((name) => {
    const tiles = nodes.filter((it) => rackOf(it) === name).map((it) => tile(it, troubled.has(it.id)));
    return element("div", "rack", element("span", "", name || "no rack"), element("div", "", ...tiles));
  });
  show("racks", ...racks);
  show("node", ...nodes.filter((it) => it.id === chosenNode).flatMap(details));
}

/** @param {Member} node */
function condition({ state, disks, pages_pending }) {
  if (disks.some((it) => it.lies)) return "lying";
  if (disks.some((it) => it.fault)) return "failing";
  return state === "up" && pages_pending > 0 ? "repairing" : state;
}

/** @type {(node: Member, hasProblem: boolean) => HTMLElement} */
function tile(node, hasProblem) {
  const state = hasProblem && condition(node) === "up" ? "attention" : condition(node);
  const made = element("button", `marked ${state}`, element("strong", "", node.id), state !== "up" && ` ${state}`);
  made.dataset.node = String(node.id);
  made.ariaPressed = String(node.id === chosenNode);
  return made;
}

/** @param {Member} node */
function details(node) {
  const rows = node.disks.map((it) => [
    `${it.disk} ${it.path ?? ""}`,
    it.lies ? "keeps lying" : (it.fault ?? it.state),
    it.copies,
    size(it.free_bytes),
    number(it.pages_pending),
    number(it.pages_repaired),
  ]);
  return [
    element("h2", "", `Node ${node.id} is ${node.state}`),
    aside(`Copies: ${node.copies}. Active: ${node.actives}. Release: ${node.version ?? "unknown"}.`),
    table(["Disk", "State", "Copies", "Free", "To repair", "Repaired"], rows),
  ];
}

/** @param {Overview} fleet */
function moves({ moves, rebalancing }) {
  const rows = moves
    .slice(0, MAX_ROWS)
    .map((it) => [it.database, it.from, it.to, it.stage, `${number(it.pages_done)} of ${number(it.pages)}`]);
  return [
    element("h2", "", `${rebalancing ? "Rebalancing. " : ""}Copies that are moving: ${moves.length}`),
    rows.length > 0 && table(["Database", "From node", "To node", "Stage", "Pages"], rows),
  ];
}

/** @param {import("./api.js").Timings} timings */
export function waits({ operations, nodes, unanswered }) {
  const rows = operations.map((it) => [it.operation, ...[it.count, it.failed, it.p50_ms, it.p99_ms].map(number)]);
  const [slowest] = nodes.filter((it) => it.count > 0).sort((a, b) => b.p99_ms - a.p99_ms);
  return [
    rows.length > 0 ? table(["Operation", "Count", "Failed", "p50, ms", "p99, ms"], rows) : aside("No requests."),
    slowest && aside(`Node ${slowest.node} is the slowest, with a p99 of ${number(slowest.p99_ms)} ms.`),
    missing(unanswered),
  ];
}

/** @param {import("./api.js").Quarantine} held */
export function quarantine({ mailboxes, mailbox_count }) {
  const rows = mailboxes.slice(0, MAX_ROWS).map((it) => [it.address, it.database, it.reason]);
  const heading = element("h2", "", `Mailboxes in quarantine: ${number(mailbox_count)}`);
  return mailbox_count > 0 ? [heading, table(["Address", "Database", "Why"], rows)] : [];
}
