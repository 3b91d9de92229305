// The list of the disks' faults.

import { aside, missing, moment, number, table, warning } from "./view.js";

export const PAGE_ROWS = 100;
/** Without a filter, so that one disk cannot crowd out the others. */
const ROWS_PER_DISK = 20;

/** @typedef {{node: string, disk: string, skip: number}} Filter */

/** @param {Filter} filter */
export function faultsPath({ node, disk, skip }) {
  const query = new URLSearchParams({ limit: String(PAGE_ROWS), skip: String(skip) });
  if (node) query.set("node", node);
  if (disk) query.set("disk", disk);
  if (!node && !disk) query.set("per_disk", String(ROWS_PER_DISK));
  return `incidents?${query}`;
}

/**
 * @param {import("./api.js").Incidents} found
 * @param {Filter} filter
 */
export function faults({ incidents, more, unanswered, garbled, dropped }, { node, disk, skip }) {
  const rows = incidents.map((it) => {
    const isPage = typeof it.page === "number";
    const repair = it.source ? `from ${it.source}, in ${number(it.took_ms)} ms` : isPage && "NO SOURCE";
    const place = isPage ? `page ${it.page}` : it.file;
    return [moment(it.time), it.node, it.disk, it.database, place, it.kind, it.detail ?? repair];
  });
  const heads = ["Time (UTC)", "Node", "Disk", "Database", "Place", "Kind", "Repair"];
  const isFiltered = Boolean(node || disk);
  const scope = unanswered.length > 0 ? " on the other nodes" : "";
  const none = isFiltered || skip > 0 ? `No further faults match${scope}.` : `No faults are on record${scope}.`;
  const cut = `The list has at most ${ROWS_PER_DISK} of each disk. Name a node or a disk to see its older faults.`;
  const goesOn = `The list goes on under Older${isFiltered ? "" : ", where it may have other disks"}.`;
  return [
    missing(unanswered),
    garbled > 0 && warning(`The disks have garbled ${number(garbled)} lines of this record. Those faults are missing.`),
    dropped > 0 && warning(`The nodes could not record ${number(dropped)} faults.`),
    skip > 0 && warning(`This is page ${skip / PAGE_ROWS + 1}. The newest ${number(skip)} faults are under Newer.`),
    rows.length >= PAGE_ROWS && warning(goesOn),
    more && aside(isFiltered ? "There may be older faults." : cut),
    rows.length > 0 ? table(heads, rows) : garbled + dropped === 0 && aside(none),
  ];
}
