package picture

import (
	"bytes"
	"compress/zlib"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"image"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"kestrel/internal/platform/tifftags"
)

// dice makes files of every layout, with random pixels.
type dice struct{ *rand.Rand }

func pick[T any](d dice, choices ...T) T { return choices[d.IntN(len(choices))] }

func (d dice) size() image.Point { return image.Pt(1+d.IntN(40), 1+d.IntN(pick(d, 12, 140))) }

// levels may be opaque as RGBA, or fit in 12 bits in either byte order.
func (d dice) levels(count int) []byte {
	data, mask, alpha := make([]byte, count), pick[byte](d, 0xff, 0x0f), pick[byte](d, 0, 0xff)
	for i := range data {
		data[i] = byte(d.Int()) & mask
		if i%4 == 3 {
			data[i] |= alpha
		}
	}
	return data
}

func (d dice) bmp() []byte {
	size, bits, header := d.size(), pick(d, 4, 8, 24, 32), pick(d, 40, 108, 124)
	var palette []byte
	if bits <= 8 {
		flip := pick[byte](d, 0, 0, 0xff)
		for i := range 1<<bits - pick(d, 0, 0, 3) {
			palette = append(palette, byte(i)^flip, byte(i)^flip, byte(i)^flip, 0)
		}
	}
	file, _ := binary.Append([]byte("BM"), binary.LittleEndian, []int32{
		0, 0, int32(14 + header + len(palette)), int32(header), int32(size.X), int32(pick(d, size.Y, -size.Y)), int32(1 | bits<<16), 0, 0, 0, 0, int32(len(palette) / 4), 0,
	})
	return slices.Concat(file, make([]byte, header-40), palette, d.levels((size.X*bits+31)/32*4*size.Y))
}

func (d dice) tiff() []byte {
	size, bits, channels := d.size(), pick(d, 8, 16), pick(d, 1, 3)
	file, order := []byte("II*\x00----"), binary.ByteOrder(binary.LittleEndian)
	if d.IntN(2) == 0 {
		file, order = []byte("MM\x00*----"), binary.BigEndian
	}
	const width, height = 256, 257
	stripRows, gap := 1+d.IntN(2*size.Y), pick(d, 0, 0, 0, 2)
	tags := map[int][]int{
		width: {size.X}, height: {size.Y}, tifftags.BitsPerSample: slices.Repeat([]int{bits}, channels), tifftags.Compression: {1},
		tifftags.Photometric: {max(channels-1, pick(d, 0, 1, 1))}, tifftags.SamplesPerPixel: {channels}, tifftags.RowsPerStrip: {stripRows},
	}
	file = append(file, make([]byte, d.IntN(2))...)
	stride := size.X * channels * bits / 8
	for strip := range slices.Chunk(d.levels(stride*size.Y), stride*stripRows) {
		tags[tifftags.StripOffsets] = append(tags[tifftags.StripOffsets], len(file))
		tags[tifftags.StripByteCounts] = append(tags[tifftags.StripByteCounts], len(strip))
		file = slices.Concat(file, strip, make([]byte, gap))
	}
	put := func(to *[]byte, value any) { *to, _ = binary.Append(*to, order, value) }
	var directory []byte
	put(&directory, uint16(len(tags)))
	for _, tag := range slices.Sorted(maps.Keys(tags)) {
		const long = 4
		value := tags[tag][0]
		if len(tags[tag]) > 1 {
			value = len(file)
			for _, v := range tags[tag] {
				put(&file, uint32(v))
			}
		}
		put(&directory, []uint16{uint16(tag), long})
		put(&directory, []uint32{uint32(len(tags[tag])), uint32(value)})
	}
	order.PutUint32(file[4:], uint32(len(file)))
	return slices.Concat(file, directory, make([]byte, 4))
}

func (d dice) png() []byte {
	size, depth, colorType := d.size(), pick(d, 8, 8, 16), pick[byte](d, 0, 2, 4, 6)
	var stream bytes.Buffer
	deflater, filters := zlib.NewWriter(&stream), pick(d, 1, 5, 5, 5, 6)
	stride := size.X * depth / 8 * map[byte]int{0: 1, 2: 3, 4: 2, 6: 4}[colorType]
	for row := range slices.Chunk(d.levels(stride*(size.Y+pick(d, 0, 0, 0, 0, 0, 0, 1, -1))), stride) {
		_, _ = deflater.Write(append([]byte{byte(d.IntN(filters))}, row...))
	}
	_ = deflater.Close()
	stream.WriteString(pick(d, "", "", "", "", "", "junk"))
	stream.Bytes()[stream.Len()-1] += pick[byte](d, 0, 0, 0, 0, 0, 1)
	file := []byte("\x89PNG\r\n\x1a\n")
	add := func(kind string, data []byte) {
		chunk := append([]byte(kind), data...)
		file = append(binary.BigEndian.AppendUint32(file, uint32(len(data))), chunk...)
		file = binary.BigEndian.AppendUint32(file, crc32.ChecksumIEEE(chunk))
	}
	header, _ := binary.Append(nil, binary.BigEndian, []int32{int32(size.X), int32(size.Y)})
	add("IHDR", append(header, byte(depth), colorType, 0, 0, 0))
	for piece := range slices.Chunk(stream.Bytes(), 1+d.IntN(stream.Len())) {
		if d.IntN(12) == 0 {
			add(pick(d, "tEXt", "tRNS", "PLTE"), make([]byte, pick(d, 2, 6)))
		}
		add("IDAT", piece)
	}
	add("IEND", nil)
	return file
}

func (d dice) recipe(frame image.Point) *Recipe {
	r := &Recipe{
		Decoder: Strict, Bits: pick(d, 0, 12), Colors: pick(d, Gray, RGB, BGR), Size: image.Pt(1+d.IntN(12), 1+d.IntN(12)),
		Filter: pick(d, PillowBilinear, PillowLanczos, OpenCVBilinear),
	}
	if d.IntN(2) == 0 {
		r.Crop = image.Rect(frame.X/3, frame.Y/4, frame.X-frame.X/5, frame.Y)
	}
	return r
}

func TestShortCutsGiveWhatGosDecodersDo(t *testing.T) {
	d := dice{rand.New(rand.NewPCG(1, 2))}
	for i, generate := range []func() []byte{d.bmp, d.tiff, d.png} {
		taken := 0
		for range 1000 {
			switch file := generate(); d.IntN(6) {
			case 0:
				compareWithDecoder(t, d, file[:len(file)-1-d.IntN(pick(d, 4, len(file)))])
			case 1:
				file[d.IntN(len(file))] = byte(d.Int())
				compareWithDecoder(t, d, file)
			default:
				if compareWithDecoder(t, d, file) {
					taken++
				}
			}
		}
		if taken < 100 {
			t.Errorf("only %d files of kind %d took the short cut", taken, i)
		}
	}
}

func FuzzShortCuts(f *testing.F) {
	d := dice{rand.New(rand.NewPCG(3, 4))}
	for _, generate := range slices.Repeat([]func() []byte{d.bmp, d.tiff, d.png}, 10) {
		f.Add(generate())
	}
	f.Fuzz(func(t *testing.T, file []byte) {
		compareWithDecoder(t, dice{rand.New(rand.NewPCG(0, uint64(len(file))))}, file)
	})
}

func compareWithDecoder(t *testing.T, d dice, file []byte) (tookShortCut bool) {
	t.Helper()
	i := slices.IndexFunc(losslessFormats, func(f format) bool { return f.matches(file) })
	if i < 0 || checkTIFF(file) != nil {
		return false
	}
	f := losslessFormats[i]
	config, err := f.config(file)
	if err != nil || checkSize(config.Width, config.Height) != nil {
		return false
	}
	quick := f.shortCut(file, config)
	if quick == nil {
		return false
	}
	f.shortCut = nil
	slow, err := f.read(file, checkSize, pixelByPixel)
	if err != nil {
		t.Fatalf("the short cut takes %q, of which the decoder says: %v", file, err)
	}
	r := d.recipe(slow.dimensions())
	got, gotErr := quick.input(r)
	want, wantErr := slow.input(r)
	if !bytes.Equal(got, want) || fmt.Sprint(gotErr) != fmt.Sprint(wantErr) || quick.look() != slow.look() {
		t.Fatalf("%q gives %v, %v; want %v, %v, and the same look", file, got, gotErr, want, wantErr)
	}
	return true
}

// pixelByPixel is pack without any of the layouts in which pixels can be read in place.
func pixelByPixel(img opaqueImage) decoded {
	switch img.(type) {
	case *image.Gray, *image.Paletted:
		return copyOf[uint8](img, 1)
	case *image.Gray16:
		return copyOf[uint16](img, 1)
	case *image.RGBA64:
		return copyOf[uint16](img, 3)
	}
	return copyOf[uint8](img, 3)
}

func copyOf[T level](img opaqueImage, channels int) decoded {
	p := &pixels[T]{size: img.Bounds().Size(), channels: channels}
	for i := range p.size.X * p.size.Y {
		c := img.RGBA64At(i%p.size.X, i/p.size.X)
		p.levels = append(p.levels, []T{T(c.R), T(c.G), T(c.B)}[:channels]...)
	}
	return p
}
