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
	// IsInspected means that the file has been examined for credentials and for Omissions, which earlier
	// releases did not do in full. With an ACL, Mode then has the permissions of the owning group.
	IsInspected bool
	// IsPartlyInspected is set instead for a record of cbb6760 or 359f116d, which missed only some credentials.
	IsPartlyInspected bool
}

// A record is stored as hash, type, flags, mode (2 bytes), size, mtime, ctime and inode (8 each).
const recordSize = content.HashSize + 36

// The flags are IsTrusted, IsInspected and storedOmissions.
const (
	flagTrusted    = 1
	omissionsShift = 2
	// The bits of inspectionMask are the inspection level, which is 0 for a file that has not been inspected. cbb6760
	// wrote partialInspection, and missed credentials in UTF-16, wrapped lines or archives. 359f116d set both bits,
	// and missed guests' URLs and the S3 keys of a restored federation.
	partialInspection = 1 << 1
	fullInspection    = 1 << 7
	inspectionMask    = partialInspection | fullInspection
	storedOmissions   = dataset.OmitsGrowth<<1 - 1
)

// NewRecord returns the record of an index entry whose file has not been examined.
func NewRecord(file *pb.FileVersion) Record {
	record := Record{Stat: dataset.Stat{Type: file.GetType(), Mode: file.GetMode(), Size: file.GetSize(), MtimeNanos: file.GetMtimeNs()}}
	copy(record.Hash[:], file.GetHash())
	return record
}

// IsExamined reports whether the record comes from the file system rather than from NewRecord.
func (r *Record) IsExamined() bool { return r.CtimeNanos != 0 || r.Inode != 0 }

// AddAttributes completes a record that has the Stat of its file.
func (r *Record) AddAttributes(attributes dataset.Attributes) {
	r.Mode, r.Omissions = attributes.RestrictMode(r.Mode), r.Omissions|attributes.Omissions
}

// CompleteStat adds to stat what the record knows from reading its file, assuming that it is unchanged.
func (r *Record) CompleteStat(stat dataset.Stat) dataset.Stat {
	stat.Omissions |= r.Omissions & storedOmissions
	if r.Omissions&dataset.OmitsACL != 0 {
		stat.Mode &^= dataset.GroupBits &^ r.Mode
	}
	return stat
}

// IsCurrent reports whether stat proves that the record still describes its file.
func (r *Record) IsCurrent(stat dataset.Stat) bool { return r.IsTrusted && r.HasSameStat(stat) }

// HasSameStat reports whether stat shows no change since the file was hashed.
func (r *Record) HasSameStat(stat dataset.Stat) bool {
	stat = r.CompleteStat(stat)
	return r.HasSameMetadata(stat) && r.CtimeNanos == stat.CtimeNanos && r.Inode == stat.Inode
}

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
	fields[1] = byte(r.Omissions&storedOmissions) << omissionsShift
	if r.IsTrusted {
		fields[1] |= flagTrusted
	}
	if r.IsInspected {
		fields[1] |= fullInspection
	} else if r.IsPartlyInspected {
		fields[1] |= partialInspection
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
	isTrusted, isInspected := fields[1]&flagTrusted != 0, fields[1]&inspectionMask == fullInspection
	return Record{Hash: content.Hash(value), IsTrusted: isTrusted, IsInspected: isInspected, Stat: dataset.Stat{
		Omissions: dataset.Omissions(fields[1]>>omissionsShift) & storedOmissions,
		Type:      pb.EntryType(fields[0]), Mode: uint32(order.Uint16(fields[2:])), Size: order.Uint64(fields[4:]),
		MtimeNanos: int64(order.Uint64(fields[12:])), CtimeNanos: int64(order.Uint64(fields[20:])), Inode: order.Uint64(fields[28:]),
	}, IsPartlyInspected: fields[1]&partialInspection != 0}, nil
}
