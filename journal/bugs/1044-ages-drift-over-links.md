# 1044. Over three queued links an age was 3.4 s too low, and unmarked

**Fixed.** **Found** by a model testing links from outside. Other traffic made a queue of 2.2 s in one direction of each path.

**Cause.** A link takes half of its round trip for the way there. That is out by up to 1.25 s, which was bounded for one link and not for a chain. No measurement can tell the two directions apart.

**Fix.** A notice carries the sum of those halves, its blur, over links and radio (`store/blur.go`). While that is over 1.5 s + 0.5% of the age, the age is marked as a guess, and corrects no other. Doubt spares a young version only for so much less.

**Cost.** A notice that has crossed a link has up to 3 more bytes, until its blur is a thousandth of its age. Behind five satellite links a right age is marked for about half a minute.

**Left.** The other ways by which an age goes on were [bug 1276](1276-age-by-custody-has-no-blur.md).

**Test.** `TestAnAgeThatLinksMayHavePutOutIsMarked` failed before, for a queue in either direction and with a radio hop between two links.
A model testing this fix found that the first link of a base's own write was not counted, since that age crosses in the offer of its backup. `TestTheAgeOfABasesWriteIsMarkedToo` shows that.
