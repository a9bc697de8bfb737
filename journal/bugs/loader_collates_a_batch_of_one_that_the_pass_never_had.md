# A loader collated a batch that the pass never had, without the adapter

Found by an independent test of the clients. Its cause, fix and test are those of
[loader_with_workers_collates_a_made_up_batch_of_one](loader_with_workers_collates_a_made_up_batch_of_one.md).
