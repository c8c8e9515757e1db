# A thread went on after `pthread_exit` in an inner function

- **Found by** an independent check of users' pipelines.
- **How it showed.** Under `assay reference`, code after the call ran.
- **Cause.** The stand-in only returns from the calling function, since nothing can unwind the stack.
- **Fix.** It returns a mark, and a thread that ends with anything else fails its task. That missed [a caller that hands the mark on](work-after-pthread-exit.md), so it has been replaced.
- **Test.** `a_thread_that_would_go_on_after_pthread_exit_fails_its_task`
- **Cost.** None.
