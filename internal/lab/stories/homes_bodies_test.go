package stories

import (
	"time"

	"example.com/cairn/internal/model/item"
)

func (d *served) Export(owner, name string) (*item.Sealed, time.Duration, bool) {
	return d.node().Export(d.clock(), owner, name)
}
