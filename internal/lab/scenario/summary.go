package scenario

// maxIdealWork bounds devices times items for the ideal cache, which sorts all items for every block.
const maxIdealWork = 50_000_000

// Summary is a scenario in figures.
type Summary struct {
	Name         string  `json:"name"`
	Seed         uint64  `json:"seed"`
	Hash         string  `json:"scenario_hash"`
	Devices      int     `json:"devices"`
	Seconds      int     `json:"seconds"`
	MeasureFromS int     `json:"measure_from_s"`
	Items        int     `json:"items"`
	ItemBytes    int64   `json:"item_bytes"`
	Reads        int     `json:"reads"`
	Writes       int     `json:"writes"` // with deletions
	Faults       int     `json:"faults"`
	HotShare     float64 `json:"hot_share"` // of reads, drawn by the most-read 5% of items
	// IdealMiss is the miss of devices that hold the best copies for their true
	// demand and fetch nothing. It is known only for some generated scenarios.
	IdealMiss *float64 `json:"ideal_miss,omitempty"`
}

// Summarize counts the operations and hashes the scenario.
func (s *Scenario) Summarize() (Summary, error) {
	sum := Summary{
		Name: s.Name, Seed: s.Seed, Devices: s.Devices(), Seconds: s.Seconds, MeasureFromS: s.MeasureFromS,
		Items: len(s.Items), Faults: len(s.Faults),
	}
	for _, it := range s.Items {
		sum.ItemBytes += int64(it.Bytes)
	}
	reads := make([]float64, len(s.Items))
	counted := s.Watched(func(op Op) error {
		if op.Kind == Read {
			reads[op.Item]++
			sum.Reads++
		} else {
			sum.Writes++
		}
		return nil
	})
	hash, err := counted.Hash()
	sum.Hash, sum.HotShare = hash, hotShare(reads)
	if err == nil && s.idealMiss != nil && s.Devices()*len(s.Items) <= maxIdealWork {
		sum.IdealMiss = new(s.idealMiss(s.Settings))
	}
	return sum, err
}

// Watched returns the same scenario, except that every pass over its operations
// calls watch with each, and ends with the first error that watch returns.
func (s *Scenario) Watched(watch func(Op) error) *Scenario {
	watched := *s
	watched.Source = func(yield func(Op) bool) error {
		var stopped error
		err := s.EachOp(func(op Op) bool {
			stopped = watch(op)
			return stopped == nil && yield(op)
		})
		if err != nil {
			return err
		}
		return stopped
	}
	return &watched
}
