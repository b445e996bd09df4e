# 1455. Some layers lost words, colours or features untold

**Found** by a model testing the map from outside, on real processes.

| Showed | Cause | Fix |
| --- | --- | --- |
| An empty `Data` named `description` erased "DO NOT ENTER" | Both took one property | The feature keeps its own, and other data become `data_description` or `data_name` |
| A red zone was green, or had no colour | Styles within a `StyleMap` were not told apart | The normal one counts |
| A KMZ with zeros or a login page for its KML passed for whole | A member that was no layer was passed over | It is broken |
| A second document that was cut passed for whole | The first had ended | It is broken |
| A gzip file of two members lost features | Its end states only the last one's size | The size is measured |

**Cost.** A gzip file is unpacked twice, up to 16 MB.

**Test.** `TestALayerIsDrawnAsItSaysOrCalledBroken` in `internal/whereabouts`.
