# `held=false`, and the client that always sent it

The first release ignored `held=false`, and its Go client sent it with every listing that was not for held items only. A person who types it means "not held".
So the same request has two meanings, and either answer is a wrong list for somebody.

| Option | Against |
| --- | --- |
| Take it at its word, with an upgrade step | Tried after d3c70b5, and [undone](kept-manual.md). Whoever misses the step gets a short list that looks whole. |
| Know that client by its query and Go's own `User-Agent` | Tried. It is code for old programs only, and another Go program that sends the same parameters gets the old meaning. |
| Refuse `false` with 400 | Tried. No program on the released Go client could list until it was built anew. |
| **`false` switches the filter off, and `no` lists the others** | Whoever types `held=false` gets held items too, each marked as held. Released in d3c70b5, and chosen. |

`urgent` follows the same rule.

## A selection that matches nothing

`ls` exits 3 if its prefix, owner and area select no item at all. A filter such as `--held` or `--search` may leave none of a selection that has items: that is an answer, and exits 0.

`PUT /v1/keep` of a bare prefix with no item still makes the keep and gets 200, because the first release's manual keeps a prefix before importing it, and a program can only
have tested for that status. Its answer has `items: 0` and `ready: false`, so nothing in it claims that anything is held. The command exits 3 without `--empty-ok`.
