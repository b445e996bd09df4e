package node

import (
	"slices"

	"example.com/cairn/internal/core"
)

// CutOff has a sentence for each known reason why frames do not pass. It is cheap enough to ask at every failed request.
func (d *Device) CutOff() []string {
	return look(d, func(clock core.Clock) []string {
		if d.radio == nil {
			return nil
		}
		return slices.Concat(d.radio.Problems(), d.core.RevocationRisks(clock), d.core.OneWayRisks())
	})
}
