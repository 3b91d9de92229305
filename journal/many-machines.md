# A fleet on many machines

**Questions that one machine leaves open.** As processes on 32 cores, twelve nodes carry their full share, and 48 idle ones start
cold and lose a rack in time. But all share one kernel, one disk and one scheduler, and no more than twelve fit under load.
The only runs on separate machines had three servers, where every client's node has a copy.

1. Six servers, the fewest at which half of the clients enter through a node without a copy, and a fault leaves databases
   untouched: at each server's full share, what is the p99, healthy and beside each kind of sick server? Does the detector
   leave healthy servers alone? How much of the wait is the machines' own?
2. Sixteen, then 48, each at its full share: do the cost of an operation and the p99 stay level as links multiply and batches
   thin out? Do a cold start, the import and a lost rack keep their times under load? The first size that fails ends the series.
3. Sixteen again, with 8 cores each. The first try ran out of open files, and its machines' own round trips had a tail of over 50 ms.
   Does that floor fall with spare cores, and does the fleet then hold through a lost rack?
4. Six again, briefly: after the detector's and the links' changes, how long do a pause and a starved processor take to notice? And what gives at twice the rate?
