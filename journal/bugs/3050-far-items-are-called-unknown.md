# 3050. `next` said that a far item did not exist, and `@All` was no base

**Fixed.** **Found** by a model testing home sites from outside, on real processes.

**Cause.** A forecast, and the search for a name's other Unicode form, looked only at the local catalog. Enrolment compared sites byte by byte.

**Fix.** Both first ask the base, as a listing does. Enrolment refuses a second spelling of a site, or of `all`.

**Cost.** The first read of an unknown name that is not ASCII waits up to half of its time for the base.

**Tests.** `TestNothingIsCalledUnknownBeforeTheBaseHasAnswered` and `TestASiteHasOneSpelling`.
