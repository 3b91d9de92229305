# A damaged segment was never refilled

**Found by** reading, as a known bug.

**How it showed.** In the simulator, two copies kept the last source of a page. The scrubber reported one as damaged, and did nothing more. When the other was lost later, so was the page. A segment without a trailer was not even read.

**Cause.** Peers lent records only to a rebuild that was under way, and nothing saved them.

**Fix.** The scrubber walks such a segment record by record. What no segment has is asked of the peers, and written to a new one. Damaged images are written again from memory. Mending in place was not chosen, since a passing read error could then cost a neighbouring record.

**Cost.** One round trip for each record, and one more reading of the segment in each pass. The alarm stays for as long as the damaged file does. The archive is not asked, since repair reads that directly.

**Test.** `a_damaged_last_source_is_refilled_before_the_other_one_is_lost_too`, and `rot_in_a_saved_image_is_reported`.
