# 1840. A far read waits in vain if the far end's copy is torn

**Fixed.** **Showed** on seeds 2091 and 2396 of `cairn lab search --sites`: a read waited 20 s and said `no-holder`, though the other site had the item.

**Cause.** The base had lost its power, and a copy was torn. It found that out only when it came to send the copy. It then dropped the request too, and the van, whose want still stood, did not ask again. The code is the same without home sites.

**Fix.** The request stays, and the item is sought as any other that is not there.
