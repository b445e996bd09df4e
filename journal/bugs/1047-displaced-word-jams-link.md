# 1047. Word of displaced versions jammed a slow link

**Fixed.** **Found** by a model testing links from outside. A van started on a link of 9,600 bit/s, beyond which 300 versions were displaced. It was not level after two minutes.

**Cause.** A start asks for that word every 0.5 s, with a summary that takes such a link as long. Summaries and their answers went ahead of the news, without which the answers are of no use.

**Fix.** They go behind the news (`uplink/custody.go`). A link keeps only the latest on each subject, and sends that again only after two round trips and eight times its own time on the link.

**Cost.** On a link that is behind, word of a displaced version comes later. At first it waited for all the news: [bug 1259](1259-displaced-word-starves.md).

**Test.** `TestWordOfDisplacedVersionsJamsNoSlowLink`. The van was not level after a minute, and now is after about 20 s.
