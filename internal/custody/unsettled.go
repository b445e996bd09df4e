package custody

import "slices"

// Unsettled names the items that have a write under way, which may yet land above the version that a read gives.
func (k *Keeper) Unsettled() []string {
	var names []string
	for _, w := range k.writer.writes {
		names = append(names, w.Name)
	}
	slices.Sort(names)
	return slices.Compact(names)
}
