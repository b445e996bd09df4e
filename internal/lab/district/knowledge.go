package district

import (
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// knowledge is what a device has been told before the run.
type knowledge struct {
	ago   time.Duration // nothing since then, when it was switched off
	share string        // only this site's share, unless it is empty
}

func (d *District) knowledgeOf(device int) knowledge {
	k := knowledge{ago: d.offFor[device]}
	if d.SiteCatalogs {
		k.share = item.HomeOf(d.names[device])
	}
	return k
}

func (k knowledge) includes(l store.Listing) bool {
	return k.share == "" || item.AtHome(l.Owner, k.share) || item.GoesEverywhere(l.Name)
}

// knowsItemsOf reports whether a device has been told of an owner's last writes.
func (d *District) knowsItemsOf(device, owner int) bool {
	k := d.knowledgeOf(device)
	return k.ago <= d.offFor[owner] && (k.share == "" || item.AtHome(d.names[owner], k.share))
}
