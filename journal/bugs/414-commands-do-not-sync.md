# 414. What a command has written is lost in a power cut

**Showed** for `unpack`. Cutting off an ext4 image after each command also lost `export > FILE`, `get --out`, which did not sync its rename, and `lab scenario`.

**Cause.** Each command wrote files in its own way.

**Fix.** Package `disk` has the ways to do it, and the commands share them. `incident new` and the node also sync the folders that they make on the way.
Every lab command's `--out` is synced in one place, at its end, since the lab's judge and scenarios may not import `disk`.

| For 2,000 files of 20 KB, on a virtual disk, one run | Takes |
| --- | --- |
| No sync | 0.06 s |
| A sync after each file | 0.97 s |
| **All at the end, 32 at a time** | 0.16 s |
| `syncfs` | Not tried: it waits for every other program's data too. |

**Test.** `TestWhatACommandHasWrittenOutlivesAPowerCut`, in which five of nine commands failed before.
