# 19. Layers and photos get wrong places

**Found** by a model that checked the release from outside.

**Showed.** A marker at 0,0 moved a layer 3,000 km, and the page filed a photo where the device was.

**Cause.** Strays counted towards the middle, odd EXIF values were taken at face value, and the page stripped the EXIF first.

**Fix.** One reader in the node leaves out strays and refuses what it cannot read. The page asks it about the original. See [places from files](../places-from-files.md).

**Cost.** None was measured.

**Test.** `TestAStrayPositionDoesNotMoveALayer` and `TestAPhotoIsFiledWhereItWasTaken`. `geojson_places` and `phone_photo_loses_place` failed at 41fce4a, and hold now.
