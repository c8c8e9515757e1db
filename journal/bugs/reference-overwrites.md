# `assay reference` overwrote a fetched result

- **Found by** an independent check of the clients.
- **How it showed.** It deleted the graph, and left the old receipt beside other reads' counts.
- **Cause.** It replaced an earlier result on purpose, and a test demanded that.
- **Fix.** It stages its files as `job fetch` does, and refuses a folder that is not empty.
- **Test.** `the_reference_refuses_a_folder_that_holds_a_result`. `the_reference_leaves_an_earlier_result_alone` replaces the test that demanded the bug.
- **Cost.** None.
