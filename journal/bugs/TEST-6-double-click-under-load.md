# TEST-6: a console test lost its double click under load

**Found by** a test run under heavy CPU load, in which `test_expansion_survives_a_new_edge_type` failed once. Its output was lost.

**Cause.** ChromeDriver sends the second click only after the page has handled the first, and derives `clickCount` from the time
between them. With the page blocked for 300 ms the node was expanded; with 600 ms there was no `dblclick` event, and the test's
assertion did not hold. Every test that expands a node had this race. The console itself is correct.

**Fix.** `ConsolePage.expand_node` sends both clicks through the DevTools protocol, with explicit counts.

**Wrong guess.** That the new edge type moves the node between the clicks: its position stays the same.

**Not shown.** That this caused the one failure. It did not recur in 92 runs, 20 of them on one CPU with 8 busy loops.

**Test.** `test_double_click_survives_a_stalled_browser` in `tests/console/test_responsiveness.py`.
