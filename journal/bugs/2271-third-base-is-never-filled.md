# 2271: a third base on an empty disk was never filled

**Fixed. Found** by an outside check. A base repaired only its mate, the first other base that it had a link to. One that was linked to a base with another mate never became whole, and the handhelds behind it got `archived`.

**Fix.** A base keeps one round of repair for each base that it is linked to. Confirming still takes only the first.

**Test.** `TestAThirdBaseOnAnEmptyDiskIsFilled`.
