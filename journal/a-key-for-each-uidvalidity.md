# A key for each UIDVALIDITY

## The problem

An account kept two lists in one record: 64 UIDVALIDITYs that were spent, and samples of 48 folders. When a list was full, Candor had to assume the worst of every other folder.
So an account with 60 folders lost some UIDVALIDITYs in its second migration, and its apps downloaded that mail again.

Nothing at all remembered MODSEQs. A folder that was deleted and migrated again took its source's, which could be below those that Candor had given.
Testers had found three ways there: flags set in a rehearsal, a pass with `--replace`, and a Maildir followed by IMAP.

## The decision

From level 6 on, each spent value has a key. So has each pair of a value and a folder's name, with its samples, its highest MODSEQ, and whether Candor may have given any of those MODSEQs.

- A live account has the keys in its own tree, so they move and fail over with it.
- Deleting the account moves them into the graveyard, under a hash of the address. When the address moves to another database, they travel inside its `Former` record.
- A folder that is filled afresh starts above the highest MODSEQ if Candor may have given it. If all were the source's, it keeps the source's, and gets a new value if those end lower.
- The old lists remain as the way in: code adds to them, and one function moves them into keys. That also converts old records, and leaves level 5 and a full disk as they were.

## The options

| option | outcome |
|---|---|
| Longer lists in the one record | Each folder's step would rewrite all of it: 10,000 folders would write some 2 GB, by arithmetic |
| All keys in the graveyard from the start | A user's DELETE or RENAME would then depend on a page that the whole database shares |
| A tree of its own for each deleted account | No limit at all, but a page for each deleted account, and a new kind of owner for repair and for moves |
| Always start above the highest MODSEQ that was shown | One flag fewer. But after every rehearsal, all apps of all users would fetch all flags again |
| Give a new value after any change | The simplest. But reading one message in a rehearsal sets a flag, and would cost that folder its UIDVALIDITY |

The last two were rejected by reasoning, not built. To tell them apart, a folder now records that its MODSEQs are all the source's. A folder from an earlier release lacks that mark, and so counts as changed.

## The limits that remain

An address's keys are written in one transaction and sent in one message, so it keeps at most 20,000. An account has at most 10,000 folders, and
`the_largest_account_keeps_all_its_values_for_the_same_source_and_none_for_another` takes one through three migrations. A client can spend values without end, so a live account's further keys are limited by its quota.
Past either limit every value counts as spent. That costs a download, and is reported, but never shows a wrong number.

## Found on the way

If a rehearsal expunged a message and the account was then deleted, the next migration brought that UID back under the same value. Such a value is now spent.
