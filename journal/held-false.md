# `held=false`, and the client that always sent it

The first release ignored `held=false`, and its Go client sent it with every listing that was not for held items only. Once the device took it at its word, that release's `cairn ls` and every program built on its client left out all held items, and said nothing.

| Option | Against |
| --- | --- |
| Ignore `false`, and add another parameter | `held=false` goes on listing held items. |
| Refuse `false` with 400 | Every listing of those programs fails. |
| An upgrade step alone | Whoever misses it gets a short list that looks whole. |
| Know that client by its query alone | A form that sends its blank fields would get the old meaning. |
| **Know it by its query and Go's own `User-Agent`** | One line that exists for old programs. Another Go program that sends `prefix`, `owner`, `search` and `limit` all at once gets the old meaning, until it names itself. |

Today's client names itself. The release's own binary lists everything again on real nodes.
