package identity

import (
	"crypto/rand"
	"errors"
	"fmt"
	"path/filepath"
	"testing"
)

func TestASiteHasOneSpelling(t *testing.T) { // bug 3050
	dir := filepath.Join(t.TempDir(), "incident")
	incident, err := NewIncident("drill", rand.Reader)
	if err != nil || incident.Save(dir) != nil {
		t.Fatal(err)
	}
	for n, c := range []struct {
		site string
		want error
	}{
		{"All", ErrTaken}, {"all", nil}, {"North", nil}, {"north", ErrTaken}, {"North", nil}, {"No rth", ErrTaken},
		{"s\u00fcd", nil}, {"su\u0308d", ErrTaken}, {"sud", nil},
	} {
		if _, err := EnrollInto(dir, fmt.Sprint(n, "@", c.site), filepath.Join(t.TempDir(), "id"), rand.Reader); !errors.Is(err, c.want) {
			t.Errorf("the site %q gave %v", c.site, err)
		}
	}
}
