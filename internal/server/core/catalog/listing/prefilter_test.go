package listing

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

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

	t.Run("skip_file_count", func(t *testing.T) {
		link := catalogtest.NewFile(id, "c", 4)
		link.Type = pb.EntryType_ENTRY_TYPE_SYMLINK
		f.PublishFiles(link)
		f.ShareFiles("all", "data")
		for skipFileCount, expected := range map[int][]string{len(files) - 1: {"data/c=4", "data/É/z.bam=9"}, len(files): nil, len(files) + 1: nil} {
			request := &pb.ListRequest{Name: "all", Recursive: true, SkipFileCount: uint64(skipFileCount)}
			f.RequireListing(catalogtest.Bob, request, expected...)
			stream, err := f.ConnectClients(catalogtest.Bob).List(f.Ctx, request)
			require.NoError(t, err)
			// A stream can fail after any page, also after the last.
			for _, remaining := range [][]string{expected, nil} {
				page, err := stream.Recv()
				require.NoError(t, err)
				request.StartAfter, request.SkipFileCount = page.ResumeAfter, page.SkipFileCount
				f.RequireListing(catalogtest.Bob, request, remaining...)
			}
		}
		_, err = f.ListEntries(catalogtest.Alice, &pb.ListRequest{Name: "data", Recursive: true, SkipFileCount: 1})
		catalogtest.RequireCode(t, errcode.Invalid, err)
	})
}

func TestFilelessDirectoriesAreOmittedAcrossPages(t *testing.T) {
	f := catalogtest.NewFixture(t)
	id := f.RegisterCollection("data")
	files := []*pb.FileVersion{catalogtest.NewFile(id, "a/z", 1), catalogtest.NewFile(id, "c", 2)}
	for i := range maxOmittedPathCount + 10 {
		link := catalogtest.NewFile(id, fmt.Sprintf("a/%06d", i), 3)
		if i < 3 {
			link.Path = fmt.Appendf(nil, "%s/link", []string{"0", "b", "d"}[i])
		}
		link.Type = pb.EntryType_ENTRY_TYPE_SYMLINK
		files = append(files, link)
	}
	for batch := range slices.Chunk(files, 2000) {
		f.PublishFiles(batch...)
	}
	f.RequireListing(catalogtest.Alice, &pb.ListRequest{Name: "data", OmitsFilelessDirectories: true}, "a/", "c=2")
}
