package news

import (
	"testing"
	"time"

	"example.com/cairn/internal/testing/longtest"
)

func TestCatalogsConvergeThoughAllVersionsHaveOneNumber(t *testing.T) {
	longtest.Slow(t)
	all := catalogOf(30_000)
	newAir(t, 1, all, all[:20_000]).converge(5*time.Minute, all)
	for n := range all {
		all[n].Version = all[0].Version
	}
	newAir(t, 1, all, all[:20_000]).converge(5*time.Minute, all)
}
