# A sheet with two columns for files lost the second's reads

- **Found by** an independent check of the clients.
- **How it showed.** The job was finalized with half of its input.
- **Cause.** The first column of a name was used, and the other was taken for a field.
- **Fix.** Two columns of one meaning are refused.
- **Test.** `a_sheet_with_two_columns_of_one_meaning_is_refused`
- **Cost.** None.
