# 3008: a retired TAK package got 404, and lost its private mark

**Fixed. Found** by a model testing retirement from outside, with `retired_package_is_unknown_to_tak`.

**Cause.** A phone knows only a package's hash, so the server lists by that prefix, and a listing recalls nothing. The mark that hides it from searches was retired too, and a missing mark means public.

**Fix.** A draft spares the marks. A listing by a package's hash has a base recall what begins so, and a recall of a package brings its mark, which an earlier order may have retired. With no base in reach the download gets 503.

Adding the marks to the names that no order covers was rejected, since devices of two releases would then differ on what one order covers.

**Cost.** After an order, an unknown hash takes a round trip to the base, and its download gets 503 in place of 404.

**Tests.** `TestARetiredPackageKeepsItsMarkAndIsFoundByItsHash` and `TestARetiredPackageIsNotCalledUnknown`.
