package identity

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base32"
	"encoding/binary"
	"fmt"

	"example.com/cairn/internal/model/item"
)

// Hallmark returns that of one of this device's versions. It is never 0.
func (id *Identity) Hallmark(key item.Key, version item.Version) item.Hallmark {
	mac := hmac.New(sha256.New, id.key.Seed())
	fmt.Fprintf(mac, "cairn hallmark\n%d %d", uint64(key), uint64(version))
	return max(item.Hallmark(binary.BigEndian.Uint32(mac.Sum(nil))%(1<<(8*item.HallmarkBytes))), 1)
}

// KeyPrefix begins the idempotency keys that are made for this device. It differs for a replacement, so such a key shows that its write was first sent after that came.
func (id *Identity) KeyPrefix() string {
	public := publicOf(id.key)
	return base32.StdEncoding.EncodeToString(public[:5])
}
