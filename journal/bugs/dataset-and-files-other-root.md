# A pipeline on a dataset and more files did not give the root of its files

- **Found by** an independent check of chained pipelines.
- **How it showed:** Three tasks wrote 4.2, 1.1 and 5.3 MB, where `assay reference` on the receipt's files wrote 4.2, 4.2 and 2.2.
- **Cause:** Files share parts, but a dataset has ended its last one. Only datasets with samples were refused beside other input.
- **Fix:** The client reads the dataset's records back, and cuts them together with the files. The grid refuses to join a pipeline's parts, so an older client gets a refusal. A dataset that 0.5.0 kept of such a job is cut again too.
- **Test:** `a_pipeline_reads_a_dataset_in_its_place_and_cut_as_its_files_would_be`; `any_names_for_the_same_files_give_a_pipeline_their_order_and_their_cuts`; `only_its_owner_may_read_a_datasets_parts_back`. Datasets that 0.5.0 had joined, one and two deep, were tried by hand through an upgrade, since this release cannot make one.
- **Cost:** The dataset travels to the client and back, and takes room and quota again while the job runs. Beside URLs it is refused. Two new HTTP routes, so it needs upgraded hosts.
