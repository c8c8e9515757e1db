# Small surprises from a newcomer's trial

- **Found by** [a newcomer](../runs/new-users.md). Each was looked at again in the code.
- **How it showed, and what became of it:**
  - During growth, `cluster status` said "0 of 1 coordinators are ready" under a list of three. It counts those that have a vote, and now says so.
  - The dashboard's list called a deleted job finalized. Its feed has had that field since.
  - Each new leader restarted the retention timer. Ages are now kept in the ledger: see [retention-early](retention-early.md).
  - A second job may take a name. That is meant, since a workflow submits one name again and again. The name is then refused with the jobs' ids, and never finds the wrong one.
  - `worker set` takes 64 cores on a PC of three. The number is a ceiling that its owner chose, and no promise depends on it.
- **Test:** None for the new wording.
- **Cost:** None.
