# A module of 6 kB took 2.8 GB to compile

- **Found by** an independent check of users' pipelines.
- **How it showed.** Each worker that got its task restarted, and the notary passed its 2 GB. A module of 2 kB overflowed the native stack before the stack counter ran out.
- **Cause.** The estimate of the compiler's work and a frame's weight both count on at most one value for a byte of code. With multi-value, two bytes make 64. The estimate also left out parameters and the operand stack.
- **Fix.** Version 7 of the sandbox refuses multi-value, and counts parameters and operands as live values. Notaries hold every newly uploaded module to that, whichever version its job names. Jobs of version 6 that were acknowledged are admitted as before.
- **Test.** `a_module_that_multiplies_values_is_refused_before_it_is_compiled_or_run`; `values_on_the_operand_stack_count_towards_complexity`; `an_acknowledged_job_of_version_6_still_runs_with_multi_value_but_no_new_one_is_taken`
- **Cost.** Modules with multi-value must be built without it. A function of 2,040 empty loops over 32 operands, which 0.3.0 admitted, is now too complex. Admission validates each function twice. [A limit on memory](compiling-cannot-be-stopped.md) came later.
