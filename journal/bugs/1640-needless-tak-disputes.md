# 1640. Needless TAK disputes

**Open.** These are the price of [named words](../tak-named-words.md). None loses a word, and one more edit by a phone with a right clock settles each.

| Case | What would end it |
| --- | --- |
| An edit of another's word that was made offline, or before its phone was sent that word again | A client that names what it edits. The mark in `_flow-tags_` would, if a real ATAK keeps it |
| Every edit of another's word at a device whose clock is over 5 s from the phone's | The same. The chat message says that the clocks differ |
| A phone's own words across a split, if under 4 s apart, or once no device has their measured ages, as after all were switched off. So an emergency that it cancelled beyond a split can return as a dispute | The device that sees the order could write it down, as a name |
| An ending that comes over 250 ms ahead of its phone's first report | |
| A program that connects for each event disputes itself, and cannot cancel its emergency | It has to report itself |

Also, `rm` is refused for a word that another has replaced, for as long as the event stands. Two devices that have the same event from phones that were apart each name the other, so that takes a deletion by a client or a put.
