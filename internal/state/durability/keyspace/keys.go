package keyspace

import (
	"encoding/binary"
	"slices"

	"github.com/fedstore/fedstore/internal/base/kv"
)

// The first byte of each key. Integers are big-endian, and a version is COLLECTION PATH 0 HASH, which
// sorts by path and then by hash because no path contains a zero byte.
const (
	PrefixHeader        = 'h' // → DurabilityHeader
	PrefixSite          = 's' // SITE → StorageSite
	PrefixStripe        = 'm' // STRIPE → StoredStripe
	PrefixHashes        = 'f' // STRIPE → the fragment hashes, which no repair changes
	PrefixItems         = 'i' // STRIPE → output of EncodeItems
	PrefixCopy          = 'c' // version → DurableCopy without the fields of the key
	PrefixTombstone     = 'd' // version LOG_INDEX → DurableCopy that was deleted; see saveTombstone
	PrefixRelease       = 'r' // DELETE_AFTER version → empty, for each released copy
	PrefixStoreGroup    = 'g' // STORE STRIPE → group index and disk IDs, for committed stripes
	PrefixRepair        = 'w' // STORE LOG_INDEX STRIPE → group index, for each pending group
	PrefixDeletion      = 'x' // STORE DISK STRIPE GENERATION → FragmentDeletion without the fields of the key
	PrefixSession       = 'e' // SESSION → ProtectSession
	PrefixEndedSession  = 'z' // SESSION → empty or, from version 2 on, the time of its end
	PrefixSessionStripe = 'b' // SESSION STRIPE → empty, for stripes that are reserved or have no reference
	PrefixRequest       = 'n' // SESSION REQUEST_ID → first stripe ID and stripe count
	PrefixPartialFile   = 'p' // SESSION version → number of committed blocks
	PrefixSnapshotState = 'a' // COLLECTION → SnapshotState
	PrefixSnapshot      = 'k' // COLLECTION SNAPSHOT → Snapshot
	PrefixTreeEntry     = 't' // COLLECTION PATH 0 STAGE → tree entry
	PrefixPathRelease   = 'u' // COLLECTION LOG_INDEX → PathRelease
	PrefixSweep         = 'y' // DUE COLLECTION → log index of the entry that scheduled the sweep
	PrefixPartialExtent = 'q' // SESSION version FIRST_BLOCK STRIPE OFFSET → Extent
)

// The keys of holds.
const (
	PrefixHold           = 'H' // PROJECT version → empty
	PrefixHoldingProject = 'I' // COLLECTION → the IDs of the projects that have a hold in it, ascending
	PrefixHoldSet        = 'J' // PROJECT → HoldSet
)

// PrefixProjectMark is followed by the version of a copy with has_project_item. The value is the log index that set it.
const PrefixProjectMark = 'K'

// PrefixArchive is followed by a version. The value is a contentstate.ArchiveRecord.
const PrefixArchive = 'A'

// PrefixJob begins the keys of package jobstate.
const PrefixJob = 'j'

// PrefixUsage begins the keys of package usagestate.
const PrefixUsage = 'Q'

// The keys of region rules and stripe summaries.
const (
	PrefixRegions       = 'R' // COLLECTION → CollectionRegions; COLLECTION / PATH → RegionRule
	PrefixSummary       = 'S' // COLLECTION REGION 0 STRIPE → StripeSummary; alone → the last migrated STRIPE
	PrefixDeletedStripe = 'T' // STRIPE → Stripe with the retired groups whose deletion is queued
	PrefixDeletedItems  = 'U' // STRIPE → output of EncodeItems, for a deleted stripe that was committed
)

// The keys of blobs.
const (
	PrefixBlob     = 'B' // COLLECTION HASH → StoredBlob; COLLECTION HASH ORIGIN_STRIPE → Blob with only ranges
	PrefixBlobUser = 'N' // STRIPE HASH → the origin stripes of the blob's ranges in STRIPE; see NeedsUserKey
	PrefixBlobPart = 'P' // COLLECTION HASH STRIPE OFFSET → BlobPart
	PrefixTrace    = 'C' // COLLECTION # HASH STRIPE → (START END)*; COLLECTION $ STRIPE HASH STRIPE → (ORIGIN START END)*; COLLECTION / PATH 0 STRIPE → empty
)

// The keys of compaction.
const (
	PrefixShape    = 'D' // COLLECTION REGION 0 CLASS STRIPE → StripeShape
	PrefixGarbage  = 'V' // COLLECTION STRIPE → GarbageMark
	PrefixReplaced = 'W' // LOG_INDEX STRIPE → ReplacedStripe
)

// The keys that keep replaced stripes, from version.V3 on.
const (
	PrefixSuperseded = 'X' // STRIPE → the ID, if any, of the stripe in which a protect last saved its content again
	PrefixExport     = 'E' // alone → ExportedBackup; COLLECTION → log index of the last recordErasure
)

const HashSize = 32

func EncodeKey(prefix byte, numbers ...uint64) []byte {
	return AppendNumbers(append(make([]byte, 0, 1+8*len(numbers)), prefix), numbers...)
}

func AppendNumbers(key []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		key = binary.BigEndian.AppendUint64(key, number)
	}
	return key
}

// DecodeNumber returns the integer at numberIndex in a key from EncodeKey.
func DecodeNumber(key []byte, numberIndex int) uint64 {
	return binary.BigEndian.Uint64(key[1+8*numberIndex:])
}

// DecodeNumbers is the inverse of AppendNumbers.
func DecodeNumbers(value []byte) (numbers []uint64) {
	for encoded := range slices.Chunk(value, 8) {
		numbers = append(numbers, binary.BigEndian.Uint64(encoded))
	}
	return numbers
}

func AppendVersion(key []byte, collectionID uint64, path, hash []byte) []byte {
	return append(append(append(AppendNumbers(key, collectionID), path...), 0), hash...)
}

// EncodeHashKey returns a key that consists of prefix, a collection or stripe ID, and hash.
func EncodeHashKey(prefix byte, id uint64, hash []byte) []byte {
	return append(AppendNumbers(append(make([]byte, 0, 9+HashSize), prefix), id), hash...)
}

func EncodeCopyKey(collectionID uint64, path, hash []byte) []byte {
	key := append(make([]byte, 0, 10+len(path)+len(hash)), PrefixCopy)
	return AppendVersion(key, collectionID, path, hash)
}

func HasKeyWithPrefix(reader kv.Reader, prefix []byte) (found bool, err error) {
	err = kv.ScanPrefix(reader, prefix, func(_, _ []byte) error {
		found = true
		return kv.ErrStopScan
	})
	return found, err
}

// ParseVersionKey reports whether key consists of prefix and a version. path aliases key.
func ParseVersionKey(key []byte, prefix byte) (collectionID uint64, path []byte, isMatch bool) {
	if len(key) < 10+HashSize || key[0] != prefix {
		return 0, nil, false
	}
	return DecodeNumber(key, 0), key[9 : len(key)-HashSize-1], true
}
