# Page changes that PostgreSQL does not log

A compute node may discard a page only if the log can rebuild all that PostgreSQL still needs from it. A model checked that rule by reading. It listed each call of
`MarkBufferDirtyHint`, and each function with `MarkBufferDirty` but no WAL call, in the source of 18.6 and its `contrib`. A function that logs on only some of its paths is not in that list.

| Change without WAL | Why the page may be discarded, or what keeps it |
|---|---|
| Heap hint bits, `pd_prune_xid`, `PD_PAGE_FULL` | They are computed again. Freezing is logged before commit status is removed. |
| `LP_DEAD` in B-tree, hash and GiST | A deletion record lists its items. |
| The clearing of a B-tree cycle id | Redo never sets one, and a stale one costs a second visit. |
| BRIN's evacuation flag | The page is pinned until its logged initialization. |
| The free space map | It is a local file, and each use checks the entry. |
| A sequence's `xmax`, and values inside `log_cnt` | The rule `Sequence`. |
| SP-GiST's list of last used pages | Each use checks the page. |
| A new heap page's initialization | The rule `NeverLogged`, and the first record initializes it again. |
| VACUUM's repair of all-visible flags | `vacuum_repair.rs` logs it. |
| `saveNodeLink`, `dataExecPlaceToPageLeaf`, `ginbulkdelete` | A caller or a helper logs it under the same lock. |

The next table is from the model's knowledge of the redo functions, not from a line-by-line comparison. The consistency tests compare everything that PostgreSQL does not mask.

| Redo differs from the primary in | What keeps the page |
|---|---|
| Command ids, also after a row lock | The rule `CommandId`. |
| A speculative token | The rule `SpeculativeToken`. |
| A B-tree split's cycle id and `BTP_SPLIT_END` | The rule `VacuumCycle`. |
| The contents of deleted B-tree and GIN pages | Nothing needs them. |
| The hole of a copied page, and a copied sequence | `page_images.rs` and `takeover_repair.rs`. |
