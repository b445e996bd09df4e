package report

// ratio counts how many of some things have a property.
type ratio struct{ part, whole int }

func (r *ratio) count(has bool) { r.weigh(has, 1) }

func (r *ratio) weigh(has bool, weight int) {
	if r.whole += weight; has {
		r.part += weight
	}
}

func (r *ratio) add(other ratio) { r.part, r.whole = r.part+other.part, r.whole+other.whole }

func (r ratio) share() float64 { return r.shareOr(0) }

func (r ratio) shareOr(ifNone float64) float64 {
	if r.whole == 0 {
		return ifNone
	}
	return float64(r.part) / float64(r.whole)
}

func sum(ratios []ratio) (total ratio) {
	for _, r := range ratios {
		total.add(r)
	}
	return total
}
