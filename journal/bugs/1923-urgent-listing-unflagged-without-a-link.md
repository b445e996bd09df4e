# 1923. With no link, a listing of urgent or held items is not `behind`

**Found** by [an outside check](../outside-check-of-sites.md), on real processes. **Open.** It breaks no promise, since the sites are islands then.

**Shows** 70 s after a named site has lost its link. `/v1/items?urgent=true` has another site's urgent item that was deleted meanwhile, with `behind` false. So does `held=true` with older versions. Other listings say `unreached`, and docs/sites.md says that any which may lack such items does.

**Cause.** `listAbroadFor` asks nothing for these, and so never learns that nobody can be asked.
