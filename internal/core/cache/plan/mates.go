package plan

import "example.com/cairn/internal/model/item"

// Mates returns the others in the crew, whether or not they have heard of it yet.
func (b *Book) Mates() (ids []item.DeviceID) {
	for _, m := range b.mates {
		if !m.left {
			ids = append(ids, m.id)
		}
	}
	return ids
}
