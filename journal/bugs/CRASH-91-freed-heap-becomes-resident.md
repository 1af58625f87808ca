# CRASH-91: a gateway's freed heap becomes resident again

**Found by** a model tester of the limits, and a model review of the design.

**Symptom.** After queries of about 500 MiB, a nearly idle gateway fell to 129 MiB, and had 195 MiB 45 s later. In 0.3.0, an emptied storage node also grew from 26 to 319 MiB.

**Cause.** The workers' extents and the graph's regions kept `MADV_HUGEPAGE` after some of their pages were released, so khugepaged filled those again. The allocator counts
them as released.

**Fix.** jemalloc's `decommit` hook sets `MADV_NOHUGEPAGE` on the pages that it releases, and its `commit` hook restores `MADV_HUGEPAGE`. Near the limit on mappings, whole ranges of 2 MiB
lose the flag instead. If the kernel's mode is `always`, all arenas get these hooks; that mode was not tested. A region of the graph has the flag only while none of its slabs is released.

**Cost.** One more `madvise` for each release and each reuse of released pages, and more mappings. A partly released range keeps small pages. The effect on latency was not measured.

**Test.** `tests/cluster/memory/test_huge_page_memory.py` counts the bytes that khugepaged could fill, since that takes minutes.
`ArenaTest.RegionWithAReleasedSlabIsNoHugePageUntilItIsFullAgain`. In the review's reproduction the gateway stayed at 85 MiB (one run).
