package exchange

import (
	"testing"

	"example.com/cairn/internal/model/wire/field"
)

func FuzzReadVia(f *testing.F) {
	f.Add(string(via{to: 7, way: 12, heard: true}.field()))
	f.Add(string(field.List("").With(tagVia, "cut")))
	f.Fuzz(func(t *testing.T, fields string) {
		v, guided := readVia(field.List(fields))
		if again, _ := readVia(v.field()); guided && again != v {
			t.Errorf("%+v has become %+v", v, again)
		}
	})
}
