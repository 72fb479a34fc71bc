package listing

import (
	"bytes"
	"slices"
	"unicode/utf8"

	"github.com/fedstore/fedstore/internal/base/copystate"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// maxOmittedPathCount ends a page whose entries a query omits, so that it holds iterators for under a second.
const maxOmittedPathCount = 1 << 16

// prefilter applies a pb.ListPrefilter. Its conditions take linear time, unlike a client's pattern.
type prefilter struct {
	*pb.ListPrefilter
	lowerText, lowerPath []byte
}

func newPrefilter(conditions *pb.ListPrefilter) *prefilter {
	if conditions == nil {
		return nil
	}
	return &prefilter{ListPrefilter: conditions, lowerText: bytes.ToLower(conditions.PathText)}
}

// omitsPath is for path in the collection, whose root has rootPath in the name.
func (f *prefilter) omitsPath(rootPath, path []byte) bool {
	if f == nil || len(f.lowerText) == 0 {
		return false
	}
	f.lowerPath = append(append(append(f.lowerPath[:0], rootPath...), '/'), path...)
	for i, character := range f.lowerPath {
		if character >= utf8.RuneSelf {
			return !bytes.Contains(bytes.ToLower(f.lowerPath), f.lowerText)
		} else if 'A' <= character && character <= 'Z' {
			f.lowerPath[i] += 'a' - 'A'
		}
	}
	return !bytes.Contains(f.lowerPath, f.lowerText)
}

// omitsEntries reports whether no version of a path meets the conditions.
func (f *prefilter) omitsEntries(versions []*pb.Entry) bool {
	return f != nil && !slices.ContainsFunc(versions, func(entry *pb.Entry) bool {
		file := entry.File
		return file.Size >= f.MinSize && (len(f.Hash) == 0 || bytes.Equal(file.Hash, f.Hash)) &&
			(f.MinMtimeNs == nil || file.MtimeNs >= *f.MinMtimeNs) && (!f.OmitsDurable || copystate.ClassifyEntry(entry) != copystate.Saved)
	})
}

// omitPath reports whether path, which has no entry in the page, has filled it.
func (p *Page) omitPath(toNamePath func() []byte) bool {
	if p.omittedCount++; p.omittedCount >= maxOmittedPathCount {
		p.ResumeAfter, p.IsFull = toNamePath(), true
	}
	return p.IsFull
}
