# 1071. A position that was typed while the device was silent blocked Save

A model testing the page from outside found it. The box kept the failure of its one request, so Save was refused for good. The text was not in the draft, so after a reload the victim was saved at the rescuer's own spot.

The box now keeps only a good answer, and each Save asks again without one. The draft has the text ([1061](1061-half-typed-position-is-saved.md)). On the map, Enter asks again too. `TestAPositionThatIsTypedWhileTheDeviceIsSilentIsSaved` shows both in Chromium.
