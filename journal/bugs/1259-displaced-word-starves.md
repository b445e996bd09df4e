# 1259. Word of a displaced version waited for all of a link's news

**Fixed.** **Found** by a model testing the fix of [bug 1047](1047-displaced-word-jams-link.md), which had caused it. A van that started behind a long backlog neither wrote nor read until all of it had come, because one version was displaced.

**Cause.** A start waits for that word, which now went strictly behind the news.

**Fix.** It gets one byte for every three of news.

**Cost.** A backlog can take a third longer.

**Test.** `TestWordOfADisplacedVersionDoesNotWaitForAllTheNews`.
