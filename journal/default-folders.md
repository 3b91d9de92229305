# Default folders

Apps that find no Sent or Trash each make their own, under different names. A Dovecot site avoids that with `auto = subscribe`.
An empty account here is one record in the directory, and has no tree to keep folders in.

| option | 30 million empty accounts, each copy (computed) | verdict |
|---|--:|---|
| Create the folders with the account | 490 GB: a page each | Too costly |
| Create them at the first login | 0 | Mail that comes earlier finds no Junk to be filed into |
| Show the present setting wherever there is no tree | 0 | A new setting would change folders and UIDVALIDITYs that apps have seen |
| A template's number in the listing | 0.1 GB | Each database needs a table of templates, which must move with slots and survive a lost page |
| **The names in the listing** | 1.7 GB: 55 bytes for Drafts, Junk, Sent and Trash | They move, fork and are restored with the account |

Only the last was built. The folders' ids follow that of INBOX, so they are the same before and after the first change moves them into a tree.
A test compares each kind of first change on both forms.

A listing must not spill, and has no room for both the longest list and the longest new name. So a rename stores the folders.

The setting is an order in the coordinator, which every node saves. In the config it would have needed a restart of each node, and nodes could have disagreed.
It is empty at first, since sites differ in names and language, and earlier releases promise only INBOX.

A source with `Sent Items` would have left a migrated account with two folders for `\Sent`, and apps pick either.
So a pass takes a use away from a folder that the source lacks, if one of the source's has it.
