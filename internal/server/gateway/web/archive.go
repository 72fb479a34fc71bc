package web

import (
	"archive/tar"
	"bufio"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"mime"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/base/errcode"
)

// archiveBufferSize is what an archive has before its header is sent, so that an early failure gets a status.
const archiveBufferSize = 256 << 10

// ErrUnreadableEntries is the cause when SendArchive refuses a directory that it could send only in part.
var ErrUnreadableEntries = errors.New("withdrawn, or without an original or a copy, or replaced since they were archived")

// ArchiveOptions configure SendArchive.
type ArchiveOptions struct {
	client.TreeOptions
	// OmitsUnreadable sends the other entries of a directory that has unreadable ones, under a name that says so.
	OmitsUnreadable bool
}

// SendArchive answers a GET or HEAD with one version of the directory at target, as a .tar.gz file with one top-level
// directory. If it returns an error, it has sent nothing. A later failure aborts the connection before the gzip
// trailer, without which a tar file that ends between two entries would look complete.
func (c *Client) SendArchive(response http.ResponseWriter, request *http.Request, target client.Target, options ArchiveOptions) error {
	ctx, body := request.Context(), &bodyWriter{response: response}
	// The reservation precedes the listing of the whole directory, and so bounds the concurrent listings too.
	return c.sendBody(ctx, body, client.MinReadAheadSize, func() error {
		tree, err := c.OpenTree(ctx, target, options.TreeOptions)
		if err != nil {
			return err
		}
		rootName, fileSuffix := path.Base(path.Join(target.Name, target.Path)), ".tar.gz"
		if target.Path == "" && target.Tag != "" {
			rootName += "-" + target.Tag
		}
		if options.SnapshotID != 0 {
			fileSuffix = fmt.Sprintf("-snapshot-%d%s", options.SnapshotID, fileSuffix)
		}
		if tree.UnreadableCount > 0 {
			if !options.OmitsUnreadable {
				return errcode.New(errcode.Conflict, "%d of %d files, such as %q, are %w",
					tree.UnreadableCount, tree.UnreadableCount+tree.FileCount, tree.FirstUnreadable, ErrUnreadableEntries)
			}
			rootName += "-incomplete"
		}
		if err := c.VerifyOrigins(ctx, target.Name, tree.UncopiedCollections...); err != nil {
			return err
		}
		body.writeHeader = func(response http.ResponseWriter) {
			header := response.Header()
			header.Set("Accept-Ranges", "none")
			header.Set("Content-Type", "application/gzip")
			header.Set("X-Content-Type-Options", "nosniff")
			header.Set("Content-Disposition", FormatDisposition(rootName+fileSuffix))
			response.WriteHeader(http.StatusOK)
		}
		if request.Method == http.MethodHead {
			return nil
		}
		return writeArchive(ctx, body, tree, func(entryPath string) string {
			return path.Join(rootName, strings.TrimPrefix(entryPath, target.Path))
		})
	})
}

func writeArchive(ctx context.Context, output io.Writer, tree *client.Tree, getName func(entryPath string) string) error {
	buffered := bufio.NewWriterSize(output, archiveBufferSize)
	// Most research data is compressed already, and deflate would be slower than the link.
	framed, _ := gzip.NewWriterLevel(buffered, gzip.NoCompression) // The level is valid.
	archive := tar.NewWriter(framed)
	// GNU tar applies a directory's mode at the first member outside it, and "raw.md" is listed between "raw" and "raw/a".
	// So a directory waits until the listing reaches its entries. The last of pendingDirectories is due first.
	var pendingDirectories []client.Entry
	writeDirectories := func(isDue func(prefix string) bool) error {
		for _, directory := range slices.Backward(pendingDirectories) {
			if !isDue(directory.Path + "/") {
				break
			}
			if err := writeArchiveEntry(archive, getName(directory.Path), directory, nil); err != nil {
				return err
			}
			pendingDirectories = pendingDirectories[:len(pendingDirectories)-1]
		}
		return nil
	}
	isEmpty := true
	err := tree.ReadEntries(ctx, func(entry client.Entry, writeContent func(io.Writer) error) error {
		isEmpty = false
		if err := writeDirectories(func(prefix string) bool { return prefix <= entry.Path }); err != nil {
			return err
		}
		if entry.Type == client.TypeDirectory {
			pendingDirectories = append(pendingDirectories, entry)
			return nil
		}
		return writeArchiveEntry(archive, getName(entry.Path), entry, writeContent)
	})
	if isEmpty { // No member implies the top-level directory.
		pendingDirectories = []client.Entry{{Type: client.TypeDirectory}}
	}
	writeRemaining := func() error { return writeDirectories(func(string) bool { return true }) }
	for _, finish := range []func() error{writeRemaining, archive.Close, framed.Close, buffered.Flush} {
		if err == nil {
			err = finish()
		}
	}
	return err
}

func writeArchiveEntry(archive *tar.Writer, name string, entry client.Entry, writeContent func(io.Writer) error) error {
	header := &tar.Header{Name: name, Mode: int64(entry.Mode), ModTime: entry.ModificationTime.Truncate(time.Second)}
	switch entry.Type {
	case client.TypeDirectory:
		header.Typeflag, header.Name = tar.TypeDir, name+"/"
		if entry.ModificationTime.IsZero() { // The index lacks its attributes.
			header.Mode, header.ModTime = 0o755, time.Now().Truncate(time.Second)
		}
	case client.TypeSymlink:
		var linkText strings.Builder
		if err := writeContent(&linkText); err != nil {
			return err
		}
		header.Typeflag, header.Linkname = tar.TypeSymlink, linkText.String()
	default:
		header.Typeflag, header.Size = tar.TypeReg, int64(entry.Size)
	}
	if !utf8.ValidString(header.Name) || !utf8.ValidString(header.Linkname) {
		header.Format = tar.FormatGNU // The records of PAX are UTF-8.
	}
	if err := archive.WriteHeader(header); err != nil || header.Typeflag != tar.TypeReg {
		return err
	}
	return writeContent(archive)
}

// FormatDisposition returns the Content-Disposition of a download. It uses the encoding of RFC 8187 if browsers would
// decode name as a plain parameter.
func FormatDisposition(name string) string {
	name = strings.ToValidUTF8(name, "_")
	if strings.ContainsAny(name, "%=") {
		return "attachment; filename*=utf-8''" + strings.ReplaceAll(url.QueryEscape(name), "+", "%20")
	}
	return mime.FormatMediaType("attachment", map[string]string{"filename": name})
}
