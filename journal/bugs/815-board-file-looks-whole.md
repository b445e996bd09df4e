# 815. A board's CSV looked whole when it was not

A wiped device was cut off while a catalog of 15,000 items was coming. Its board had 20 of 60 victims. The JSON, the page and the command's standard error said that it was behind, but the CSV had no place for that, and it is what gets passed on.

Every row's `doubts` now says so. `board.txtar` tests it.

| Option, judged on paper | Against |
| --- | --- |
| One row of warning | It would be counted as a record, or filtered away. |
| Exit 3 | A device that has started alone is always behind, and `ls` exits 0 then. The page's file would still be silent. |

A file with no records has one row of warning, since nothing can be miscounted there (`TestAnEmptyBoardThatIsBehindSaysSoInItsFile`).
