# Modules of 70 bytes pinned 2.2 GB on a worker

- **Found by** an independent check of users' pipelines.
- **How it showed.** The memory stayed after their jobs had ended, and the worker's limit saw half of it.
- **Cause.** Wasmtime expands sparse data into a dense image of up to 16 MiB, and the cache weighs a module by its file.
- **Fix.** An image is made only of data that is dense already.
- **Test.** `sparse_data_takes_no_more_room_in_the_cache_than_in_the_module`
- **Cost.** A module with sparse data has it copied at each start.
