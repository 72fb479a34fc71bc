package statcache

import (
	"encoding/binary"
	"fmt"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
)

// Record is an index entry with the metadata that the file had when it was hashed.
type Record struct {
	dataset.Stat
	Hash content.Hash
	// IsTrusted means that any later change of the content also changes Stat.
	IsTrusted bool
}

// A record is stored as hash, type, IsTrusted, mode (2 bytes), size, mtime, ctime and inode (8 each).
const recordSize = content.HashSize + 36

// NewRecord returns the record of an index entry whose file has not been examined.
func NewRecord(file *pb.FileVersion) Record {
	record := Record{Stat: dataset.Stat{Type: file.GetType(), Mode: file.GetMode(), Size: file.GetSize(), MtimeNanos: file.GetMtimeNs()}}
	copy(record.Hash[:], file.GetHash())
	return record
}

// IsExamined reports whether the record comes from the file system rather than from NewRecord.
func (r *Record) IsExamined() bool { return r.CtimeNanos != 0 || r.Inode != 0 }

// HasSameMetadata reports whether the indexed fields of stat equal those of the record.
func (r *Record) HasSameMetadata(stat dataset.Stat) bool {
	return r.Type == stat.Type && r.Mode == stat.Mode && r.Size == stat.Size && r.MtimeNanos == stat.MtimeNanos
}

// IsSameVersion reports whether both records give the same index entry.
func (r *Record) IsSameVersion(other *Record) bool {
	return r.Hash == other.Hash && r.HasSameMetadata(other.Stat)
}

// ToFileVersion returns the index entry of the record, without a collection ID.
func (r *Record) ToFileVersion(path string) *pb.FileVersion {
	return &pb.FileVersion{Path: []byte(path), Hash: r.Hash[:], Size: r.Size, Type: r.Type, Mode: r.Mode, MtimeNs: r.MtimeNanos}
}

func (r *Record) encodeValue() (value [recordSize]byte) {
	fields := value[copy(value[:], r.Hash[:]):]
	fields[0] = byte(r.Type)
	if r.IsTrusted {
		fields[1] = 1
	}
	binary.LittleEndian.PutUint16(fields[2:], uint16(r.Mode))
	for i, field := range [...]uint64{r.Size, uint64(r.MtimeNanos), uint64(r.CtimeNanos), r.Inode} {
		binary.LittleEndian.PutUint64(fields[4+8*i:], field)
	}
	return value
}

func decodeRecord(value []byte) (Record, error) {
	if len(value) != recordSize {
		return Record{}, fmt.Errorf("record has %d bytes, expected %d", len(value), recordSize)
	}
	fields, order := value[content.HashSize:], binary.LittleEndian
	return Record{Hash: content.Hash(value), IsTrusted: fields[1] == 1, Stat: dataset.Stat{
		Type: pb.EntryType(fields[0]), Mode: uint32(order.Uint16(fields[2:])), Size: order.Uint64(fields[4:]),
		MtimeNanos: int64(order.Uint64(fields[12:])), CtimeNanos: int64(order.Uint64(fields[20:])), Inode: order.Uint64(fields[28:]),
	}}, nil
}
