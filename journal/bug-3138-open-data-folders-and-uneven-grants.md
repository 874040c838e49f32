# BUG-3138: data folders were open to every user, and a group's grant changed a commit

2027-01-09. Severity: medium. Status: fixed.

**How it showed.** An independent test of access saw each of these once.

| What | Cause | Fix |
|---|---|---|
| Any user of the machine could read a node's entries. | Folders were made with the usual umask. | A new data folder is its owner's alone. A node closes an existing one to all but its owner and group, and makes a folder bucket's new folders so too. |
| A token with only a group's grants changed a commit's metadata. | A commit of the same offset reads nothing, so nothing checked its topic. | The coordinator checks the grant to read each partition first. |
| `--trim` deletes and raises topics. | The table of grants left that out. Every interface has the same rule. | The table says so. |
| `--trim` alone cannot use `DeleteRecords`. | It is no bug. To turn an offset into a bookmark may read entries, so it needs `--read` in the SDK too. | The manual says so. |

**Cost.** A program that copies those folders as another user must now be in their group.

**Test.** `a_data_folder_is_closed_to_other_users`, `objects_are_in_folders_that_are_closed_to_other_users` and `test_a_token_reaches_only_the_groups_that_it_is_granted`.
