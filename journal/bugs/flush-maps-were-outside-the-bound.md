# The flush maps were outside the bound on memory

**Found by** the review of weakened promises. The map of 200 GB takes 66 to 134 MB, and nothing made room for it.

**Fix** (`server::memory_shares`). Once a second the node sums its maps. Each copy but the first has room for 24 MiB of them, and the page cache shrinks by the rest.
Paging the map was not built: a check would then cost a second read, which is what the map is kept in memory to avoid.

**Cost.** A node with large copies has a smaller cache than before, until `cache_mib` is raised.

**Left.** The cache keeps a quarter of its size. If the maps then do not fit, the node warns and passes its bound. So does a node with 48 copies of 200 GB and the default `cache_mib`.
The chunks that a checkpoint or a seed has frozen are not counted.

**Tests.** `the_map_of_200_gb_comes_out_of_the_cache` and `a_cache_that_is_too_small_for_the_maps_keeps_a_quarter` check the sums. No real node was run with maps of that size.
