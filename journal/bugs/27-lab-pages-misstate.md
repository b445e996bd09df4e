# 27. The lab's pages misstate four figures

**Found** by a model that checked the release from outside.

**Showed.** A winner was named on a gap that is chance, no reads gave "0.0% miss", a mean was called the longest time, and two pages counted islands differently.

**Cause.** Each figure was worked out where it was shown.

**Fix.** A winner needs an interval over paired seeds. The other three now say what they are, from one place.

**Tried.** "Least on every seed" still named winners by chance. See [paired gains](../paired-gains.md).

**Cost.** None was measured.

**Test.** The four tests of `cmd/cairn/lab_pages_test.go`.
