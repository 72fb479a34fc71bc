package durability

import (
	"encoding/binary"
	"slices"
)

// The first byte of each key. Integers are big-endian, and a version is COLLECTION PATH 0 HASH, which
// sorts by path and then by hash because no path contains a zero byte.
const (
	prefixHeader        = 'h' // → DurabilityHeader
	prefixSite          = 's' // SITE → StorageSite
	prefixStripe        = 'm' // STRIPE → StoredStripe
	prefixHashes        = 'f' // STRIPE → the fragment hashes, which no repair changes
	prefixItems         = 'i' // STRIPE → output of EncodeItems
	prefixCopy          = 'c' // version → DurableCopy without the fields of the key
	prefixTombstone     = 'd' // version LOG_INDEX → DurableCopy that was deleted; see saveTombstone
	prefixRelease       = 'r' // DELETE_AFTER version → empty, for each released copy
	prefixStoreGroup    = 'g' // STORE STRIPE → group index and disk IDs, for committed stripes
	prefixRepair        = 'w' // STORE LOG_INDEX STRIPE → group index, for each pending group
	prefixDeletion      = 'x' // STORE DISK STRIPE GENERATION → FragmentDeletion without the fields of the key
	prefixSession       = 'e' // SESSION → ProtectSession
	prefixEndedSession  = 'z' // SESSION → empty or, from version 2 on, the time of its end
	prefixSessionStripe = 'b' // SESSION STRIPE → empty, for stripes that are reserved or have no reference
	prefixRequest       = 'n' // SESSION REQUEST_ID → first stripe ID and stripe count
	prefixPartialFile   = 'p' // SESSION version → number of committed blocks
	prefixSnapshotState = 'a' // COLLECTION → SnapshotState
	prefixSnapshot      = 'k' // COLLECTION SNAPSHOT → Snapshot
	prefixTreeEntry     = 't' // COLLECTION PATH 0 STAGE → tree entry
	prefixPathRelease   = 'u' // COLLECTION LOG_INDEX → PathRelease
	prefixSweep         = 'y' // DUE COLLECTION → log index of the entry that scheduled the sweep
	prefixPartialExtent = 'q' // SESSION version FIRST_BLOCK STRIPE OFFSET → Extent
)

// The keys of holds.
const (
	prefixHold           = 'H' // PROJECT version → empty
	prefixHoldingProject = 'I' // COLLECTION → the IDs of the projects that have a hold in it, ascending
	prefixHoldSet        = 'J' // PROJECT → HoldSet
)

// prefixProjectMark is followed by the version of a copy with has_project_item. The value is the log index that set it.
const prefixProjectMark = 'K'

// The keys of region rules and stripe summaries.
const (
	prefixRegions       = 'R' // COLLECTION → CollectionRegions; COLLECTION / PATH → RegionRule
	prefixSummary       = 'S' // COLLECTION REGION 0 STRIPE → StripeSummary; alone → the last migrated STRIPE
	prefixDeletedStripe = 'T' // STRIPE → Stripe with the retired groups whose deletion is queued
	prefixDeletedItems  = 'U' // STRIPE → output of EncodeItems, for a deleted stripe that was committed
)

// The keys of blobs.
const (
	prefixBlob     = 'B' // COLLECTION HASH → StoredBlob; COLLECTION HASH ORIGIN_STRIPE → Blob with only ranges
	prefixBlobUser = 'N' // STRIPE HASH → the origin stripes of the blob's ranges in STRIPE; see needsUserKey
	prefixBlobPart = 'P' // COLLECTION HASH STRIPE OFFSET → BlobPart
	prefixTrace    = 'C' // COLLECTION # HASH STRIPE → empty; COLLECTION / PATH 0 STRIPE → empty
)

// The keys of compaction.
const (
	prefixShape    = 'D' // COLLECTION REGION 0 CLASS STRIPE → StripeShape
	prefixGarbage  = 'V' // COLLECTION STRIPE → GarbageMark
	prefixReplaced = 'W' // LOG_INDEX STRIPE → ReplacedStripe
)

// The keys that keep replaced stripes, from version.V3 on.
const (
	prefixSuperseded = 'X' // STRIPE → the ID, if any, of the stripe in which a protect last saved its content again
	prefixExport     = 'E' // alone → ExportedBackup; COLLECTION → log index of the last recordErasure
)

const hashSize = 32

func encodeKey(prefix byte, numbers ...uint64) []byte {
	return appendNumbers(append(make([]byte, 0, 1+8*len(numbers)), prefix), numbers...)
}

func appendNumbers(key []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		key = binary.BigEndian.AppendUint64(key, number)
	}
	return key
}

// decodeNumber returns the integer at numberIndex in a key from encodeKey.
func decodeNumber(key []byte, numberIndex int) uint64 {
	return binary.BigEndian.Uint64(key[1+8*numberIndex:])
}

// decodeNumbers is the inverse of appendNumbers.
func decodeNumbers(value []byte) (numbers []uint64) {
	for encoded := range slices.Chunk(value, 8) {
		numbers = append(numbers, binary.BigEndian.Uint64(encoded))
	}
	return numbers
}

func appendVersion(key []byte, collectionID uint64, path, hash []byte) []byte {
	return append(append(append(appendNumbers(key, collectionID), path...), 0), hash...)
}

// encodeHashKey returns a key that consists of prefix, a collection or stripe ID, and hash.
func encodeHashKey(prefix byte, id uint64, hash []byte) []byte {
	return append(appendNumbers(append(make([]byte, 0, 9+hashSize), prefix), id), hash...)
}

func encodeCopyKey(collectionID uint64, path, hash []byte) []byte {
	key := append(make([]byte, 0, 10+len(path)+len(hash)), prefixCopy)
	return appendVersion(key, collectionID, path, hash)
}
