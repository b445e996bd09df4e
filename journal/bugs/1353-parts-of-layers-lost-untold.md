# 1353. Parts of a layer are lost or misnamed, and nobody is told

**Found** by a model testing the clients from outside, with layers as programs save them.

| Showed | Cause | Now |
| --- | --- | --- |
| KML's `PhotoOverlay` vanished | it was no feature | its point is drawn, and the layer says that the picture is not |
| A placemark had its author's name | `atom:name` passed for `name` | an author's name is skipped |
| Google Earth Web's colours were gone | its `gx:CascadingStyle` has the id, and not the `Style` within | that id is read |
| TopoJSON passed for an empty layer | its geometries have GeoJSON's types, but no coordinates | it is broken, with that cause |

**Cost.** None.

**Test.** `TestNoPartOfALayerIsLostOrMisnamedUntold`.
