# CRASH-91: a gateway's freed heap becomes resident again

**Found by** a model tester of the limits, and a model review of the design. **Open; no fix was tried.**

**Symptom.** After queries of about 500 MiB, a nearly idle gateway fell to 129 MiB, and had 195 MiB 45 s later. In 0.3.0, an emptied storage node also grew from 26 to 319
MiB. Since the fix of CRASH-90 that reproduction passes (one run): 9 MiB were resident, and 3 MiB could be collapsed.

**Cause.** The workers' extents and the graph's regions keep `MADV_HUGEPAGE` after some of their pages are released, so khugepaged fills those again. The allocator counts
them as released.

**Suggested fix.** Release pages through one function, which sets `MADV_NOHUGEPAGE` until the range is reused.

**Test.** `test_freed_heap_is_not_left_to_khugepaged`, an expected failure. It counts the bytes that khugepaged could fill, since that takes minutes.
