package console

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/format/content"
)

// The field "shown" binds a selection to its listing. For the directory and each row it has a hash of the path, and the
// digest of the files there, of 8 bytes each. A directory whose totals were late gets its record on the
// page of the selection, which shows those totals.
const shownRecordSize = 16

func appendShownRecord(records []byte, path string, digest uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(records, xxhash.Sum64String(path)), digest)
}

// getDigest returns nil if it is unknown.
func (r entryRow) getDigest() *uint64 {
	switch hash, _ := hex.DecodeString(r.Hash); { // The client has encoded it.
	case r.Type != client.TypeDirectory:
		return new(content.DigestEntry([]byte(r.Path), hash))
	case !r.HasEntries:
		return new(uint64(0))
	case r.Totals != nil:
		return r.Totals.Digest
	}
	return nil
}

// EncodeShownDigests returns the field "shown".
func (v *directoryView) EncodeShownDigests() string {
	var records []byte
	appendRecord := func(path string, digest uint64) { records = appendShownRecord(records, path, digest) }
	// The totals follow the listing, and may include a file that it lacks, so the rows take precedence.
	var sum uint64
	hasAllRows := v.FirstURL == "" && v.NextURL == ""
	for _, row := range v.Rows {
		if digest := row.getDigest(); digest == nil {
			hasAllRows = false
		} else {
			sum += *digest
			appendRecord(row.Path, *digest)
		}
	}
	if hasAllRows {
		appendRecord(v.Path, sum)
	} else if v.Totals != nil && v.Totals.Digest != nil {
		appendRecord(v.Path, *v.Totals.Digest)
	}
	return base64.RawURLEncoding.EncodeToString(records)
}

// findShownDigests returns the digests that the field "shown" has for targets.
func (s selection) findShownDigests() (map[client.Target]uint64, error) {
	records, err := base64.RawURLEncoding.DecodeString(s.ShownDigests)
	if err != nil || len(records)%shownRecordSize != 0 {
		return nil, errcode.New(errcode.Invalid, "shown is %.40q, expected that of the form's page", s.ShownDigests)
	}
	digestsByPathHash, digests := map[uint64]uint64{}, map[client.Target]uint64{}
	for record := range slices.Chunk(records, shownRecordSize) {
		digestsByPathHash[binary.BigEndian.Uint64(record)] = binary.BigEndian.Uint64(record[8:])
	}
	for _, target := range s.Targets {
		if digest, isShown := digestsByPathHash[xxhash.Sum64String(target.Path)]; isShown {
			digests[target] = digest
		}
	}
	return digests, nil
}

// addMissingDigests counts the targets that the field "shown" lacks, and adds them to it and to s.LateTotals. A form
// without that field comes from no listing, so only its review time applies.
func (s *selection) addMissingDigests(ctx context.Context, e *exchange) error {
	digests, err := s.findShownDigests()
	if err != nil || s.SnapshotID != 0 || !e.hasVersion4() || !e.request.PostForm.Has("shown") {
		return err
	}
	records, _ := base64.RawURLEncoding.DecodeString(s.ShownDigests) // findShownDigests has checked it.
	s.LateTotals = map[string]*client.Totals{}
	for _, target := range s.Targets {
		if _, isShown := digests[target]; isShown {
			continue
		}
		totals, err := e.countDirectory(ctx, target)
		if err != nil {
			return err
		}
		if s.LateTotals[target.Path] = &totals; totals.Digest != nil {
			records = appendShownRecord(records, target.Path, *totals.Digest)
		}
	}
	s.ShownDigests = base64.RawURLEncoding.EncodeToString(records)
	return nil
}
