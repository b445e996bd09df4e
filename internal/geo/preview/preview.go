// Package preview shrinks a photo to the small JPEG that goes ahead of it.
// A client does so, since decoding takes more memory than a device may use.
package preview

import (
	"bytes"
	"image"
	"image/color"
	"image/jpeg"
	_ "image/png" // for image.Decode

	"example.com/cairn/internal/geo/whereabouts"
	"example.com/cairn/internal/model/item"
)

const (
	longestSide = 320
	quality     = 50
	// maxPixels bounds the memory that a small file can ask for.
	maxPixels = 65_000_000
	// Each pixel is the mean of samples × samples of the photo's.
	samples = 4
)

// Of returns the upright preview of a JPEG or PNG, or nil for any other file.
func Of(file []byte) []byte {
	if size, _, err := image.DecodeConfig(bytes.NewReader(file)); err != nil || int64(size.Width)*int64(size.Height) > maxPixels {
		return nil
	}
	photo, format, err := image.Decode(bytes.NewReader(file))
	if err != nil || photo.Bounds().Empty() {
		return nil
	}
	orientation := 1
	if format == "jpeg" {
		orientation = whereabouts.Orientation(file[:min(len(file), item.MaxBodyBytes)])
	}
	for side := longestSide; ; side = side * 7 / 8 {
		var small bytes.Buffer
		_ = jpeg.Encode(&small, shrink(photo, side, orientation), &jpeg.Options{Quality: quality}) // only a huge one fails
		if small.Len() <= item.MaxPreviewBytes {
			return small.Bytes()
		}
	}
}

func shrink(photo image.Image, side, orientation int) image.Image {
	from := photo.Bounds()
	longest := max(from.Dx(), from.Dy())
	width, height := max(from.Dx()*side/longest, 1), max(from.Dy()*side/longest, 1)
	small := image.NewRGBA(image.Rect(0, 0, width, height))
	if orientation > 4 {
		small = image.NewRGBA(image.Rect(0, 0, height, width))
	}
	for y := range height {
		for x := range width {
			var red, green, blue uint32
			for s := range samples * samples {
				at := from.Min.Add(image.Pt((x*samples+s%samples)*from.Dx()/(width*samples), (y*samples+s/samples)*from.Dy()/(height*samples)))
				r, g, b, opaque := photo.At(at.X, at.Y).RGBA()
				white := 0xffff - opaque // JPEG would turn what is transparent black
				red, green, blue = red+r+white, green+g+white, blue+b+white
			}
			const sum = samples * samples << 8
			to := upright(orientation, x, y, width-1-x, height-1-y)
			small.SetRGBA(to.X, to.Y, color.RGBA{R: uint8(red / sum), G: uint8(green / sum), B: uint8(blue / sum), A: 0xff})
		}
	}
	return small
}

// upright returns where a pixel belongs, given its distances from the four edges.
func upright(orientation, left, top, right, bottom int) image.Point {
	return [...]image.Point{
		image.Pt(left, top), image.Pt(right, top), image.Pt(right, bottom), image.Pt(left, bottom),
		image.Pt(top, left), image.Pt(bottom, left), image.Pt(bottom, right), image.Pt(top, right),
	}[orientation-1]
}
