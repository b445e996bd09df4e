# 431. The page says things too late, or not at all

**Found** by a model testing the page in Chromium. Each test failed before its fix.

| Showed | Fix | Test |
| --- | --- | --- |
| Save on a paused device showed nothing for 15 s, during the look-ups before the write | Saving, deleting, attaching and opening a form say that they wait before they ask anything | `TestSaveOnAPausedDeviceShowsAtOnceThatItWaits` |
| A long caption or an urgent photo was refused only at Save | The same check runs on every change, and shows beside its field | `TestWhatCannotBeSavedIsSaidWhileItIsTyped` |
| An unreadable image dropped the attached one | A file replaces another only once it has been read and fits. Small images are decoded too | `TestAFileThatCannotBeAttachedLeavesTheOneThatIs` |
| Discarding a waiting write refused its correction unwarned | The question counts the changes and follow-ups that rest on it | `TestDiscardWarnsOfWhatFallsWithTheWrite` |
| Large text pushed the Device tab off the screen, and its values too | The tabs' letters stop growing, and a narrow table has one column | `TestLargeTextStaysOnTheScreen` |

A first fix capped the table's left column. It passed the test, but the screenshot showed words broken every few letters.
