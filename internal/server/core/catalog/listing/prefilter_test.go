package listing

import (
	"fmt"
	"slices"
	"testing"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/dev/catalogtest"
)

func TestPrefilterOmitsPathsAcrossPages(t *testing.T) {
	f := catalogtest.NewFixture(t)
	id := f.RegisterCollection("data")
	first, last := catalogtest.NewFile(id, "a.BAM", 1), catalogtest.NewFile(id, "É/z.bam", 2)
	last.Size, last.MtimeNs = 9, first.MtimeNs+1
	files := []*pb.FileVersion{first, last}
	for i := range maxOmittedPathCount + 10 {
		files = append(files, catalogtest.NewFile(id, fmt.Sprintf("b/%06d", i), 3))
	}
	for batch := range slices.Chunk(files, 2000) {
		f.PublishFiles(batch...)
	}
	for conditions, expected := range map[*pb.ListPrefilter][]string{
		{PathText: []byte(".Bam")}:   {"a.BAM=1", "É/z.bam=9"},
		{PathText: []byte("é/")}:     {"É/z.bam=9"},
		{PathText: []byte("absent")}: nil,
		{Hash: first.Hash}:           {"a.BAM=1"},
		{MinSize: last.Size}:         {"É/z.bam=9"},
		{MinMtimeNs: &last.MtimeNs}:  {"É/z.bam=9"},
	} {
		f.RequireListing(catalogtest.Alice, &pb.ListRequest{Name: "data", Recursive: true, Prefilter: conditions}, expected...)
	}
	conditions := &pb.ListPrefilter{PathText: []byte("data/")}
	f.ShareFiles("study", "data/a.BAM")
	f.RequireListing(catalogtest.Bob, &pb.ListRequest{Name: "study", Recursive: true, Prefilter: conditions}, "data/a.BAM=1")
	_, err := f.ListEntries(catalogtest.Alice, &pb.ListRequest{Name: "data", Path: []byte("absent"), Recursive: true, Prefilter: conditions})
	catalogtest.RequireCode(t, errcode.NotFound, err)
}
