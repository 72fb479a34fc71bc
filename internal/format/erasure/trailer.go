package erasure

import "crypto/subtle"

// A fragment file of FragmentFormatWithTrailer consists of its body, which is the header and the cells, and a
// trailer: zeros up to a multiple of SectorSize, and then the parity. The XOR of all bytes of the file whose offsets
// are equal modulo the parity's size is zero. Any range of that size therefore follows from the rest of the file.

const (
	// SectorSize is the unit in bytes in which a disk loses data.
	SectorSize = 4096
	// sectorsPerParitySector bounds the overhead of a body of at least that many sectors, to 0.4%.
	sectorsPerParitySector = 256
)

func (g Geometry) getBodySectorCount() int {
	return int((g.GetBodySize() + SectorSize - 1) / SectorSize)
}

// GetParitySize returns the size of the parity that ends a fragment file with a trailer.
func (g Geometry) GetParitySize() int {
	return max(1, g.getBodySectorCount()/sectorsPerParitySector) * SectorSize
}

// GetFileSize returns the size of a fragment file of format.
func (g Geometry) GetFileSize(format FragmentFormat) uint64 {
	if format != FragmentFormatWithTrailer {
		return g.GetBodySize()
	}
	return uint64(g.getBodySectorCount()*SectorSize + g.GetParitySize())
}

// InferParitySize returns GetParitySize for a file of fileSize bytes whose header is unreadable. It returns false
// if fileSize is not a whole number of at least two sectors, or exceeds that of any fragment.
func InferParitySize(fileSize int64) (paritySize int, mayHaveTrailer bool) {
	if fileSize%SectorSize != 0 || fileSize < 2*SectorSize || fileSize > MaxPayloadSize {
		return 0, false
	}
	return max(1, int(fileSize/SectorSize)/(sectorsPerParitySector+1)) * SectorSize, true
}

// FileParity has, at each index, the XOR of the added bytes whose file offset is that index modulo its length.
type FileParity []byte

// AddBytes adds data, which is at offset of the file. Adding it again removes it.
func (p FileParity) AddBytes(data []byte, offset int64) {
	for index := int(offset % int64(len(p))); len(data) > 0; index = 0 {
		data = data[subtle.XORBytes(p[index:], p[index:], data):]
	}
}

// CorrectBytes XORs data, which is at offset of the file and no longer than p, with p. If the whole file has been
// added and has no damage outside data, that restores data.
func (p FileParity) CorrectBytes(data []byte, offset int64) {
	size := subtle.XORBytes(data, data, p[offset%int64(len(p)):])
	subtle.XORBytes(data[size:], data[size:], p)
}

// EncodeTrailer returns the bytes that follow the cells in a file with header h. cellParity has exactly those cells.
func (h *Header) EncodeTrailer(cellParity FileParity) []byte {
	parity := append(FileParity(nil), cellParity...)
	parity.AddBytes(h.Encode(), 0)
	fileSize := h.Geometry.GetFileSize(FragmentFormatWithTrailer)
	trailer := make([]byte, fileSize-h.Geometry.GetBodySize())
	parity.CorrectBytes(trailer[len(trailer)-len(parity):], int64(fileSize)-int64(len(parity)))
	return trailer
}
