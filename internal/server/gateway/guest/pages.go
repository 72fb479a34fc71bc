package guest

import (
	"bufio"
	"cmp"
	_ "embed"
	"errors"
	"fmt"
	"html/template"
	"io"
	"net/http"
	"net/url"
	"path"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/gateway/web"
)

const (
	// pageEntryCount is for a directory, and pageFileCount for the regular files in the list of all files.
	pageEntryCount = 500
	pageFileCount  = 5000
	// streamBufferSize is what a reply has before its header is sent, so that an early failure gets a status.
	streamBufferSize = 256 << 10
	// streamWriteTimeout is how long a client may take for one buffer.
	streamWriteTimeout = 3 * time.Minute
	htmlType           = "text/html; charset=utf-8"
	// escapedFileRoute is the route "files" for a path whose last name has "%25" in place of each "%".
	escapedFileRoute = "escaped"
)

//go:embed pages.html
var pageSource string

var templates = template.Must(template.New("").Funcs(template.FuncMap{
	"escapeText": names.EscapeText, "formatBytes": humanize.IBytes,
	"formatDate": func(nanos int64) string { return time.Unix(0, nanos).UTC().Format(time.DateOnly) },
}).Parse(pageSource))

// page is the data of the templates other than "row".
type page struct {
	*pb.GuestSession
	BasePath, Heading string
	// IsLandingPage adds the description.
	IsLandingPage bool
	// ArchiveURL is empty for the list of all files, and NextURL on the last page.
	ArchiveURL, NextURL string
	// PageNumbers has the other pages of the list of all files, on its first page.
	PageNumbers []uint64
}

// row is the data of the template "row". URL is empty for an entry that cannot be read.
type row struct {
	client.Entry
	Name, URL string
}

// getBaseURL returns the guest's URL relative to that of request, so that a saved page does not contain the secret.
// Only the guest's URL itself, without a final slash, cannot avoid it.
func getBaseURL(request *http.Request) string {
	secretAndRoute := strings.TrimPrefix(request.URL.EscapedPath(), client.GuestPathPrefix)
	if depth := strings.Count(secretAndRoute, "/"); depth > 0 {
		return "." + strings.Repeat("/..", depth-1)
	}
	return "./" + secretAndRoute
}

// getURL returns the relative URL of a route for entryPath.
func (c *call) getURL(route, entryPath string) string {
	return c.basePath + (&url.URL{Path: "/" + route + "/" + entryPath}).EscapedPath()
}

// getFileURL encodes the last name twice for GNU Wget 1, which decodes it twice, and would save "a%20b" over "a b".
func (c *call) getFileURL(filePath string) string {
	directory, name := path.Split(filePath)
	if strings.Contains(name, "%") && strings.HasPrefix(c.request.UserAgent(), "Wget/1.") {
		return c.getURL(escapedFileRoute, directory+strings.ReplaceAll(name, "%", "%25"))
	}
	return c.getURL("files", filePath)
}

func (c *call) writeRow(output io.Writer, entry client.Entry, name string) error {
	data := row{Entry: entry, Name: name}
	if entry.Type == client.TypeDirectory {
		// wget would save the page at PATH/ over the file PATH/index.html.
		data.Name, data.URL = name+"/", c.basePath+"/directory?path="+url.QueryEscape(entry.Path)
	} else if entry.Type == client.TypeFile && !entry.Withdrawn {
		data.URL = c.getFileURL(entry.Path)
	}
	return templates.ExecuteTemplate(output, "row", data)
}

// sendDirectory sends one page of the entries of directory, which is empty for the landing page.
func (c *call) sendDirectory(directory string) error {
	after := c.request.URL.Query().Get("after")
	data := page{
		GuestSession: c.session, BasePath: c.basePath, Heading: cmp.Or(directory, "Files"), IsLandingPage: directory == "",
		ArchiveURL: c.getURL("archive", directory),
	}
	var entries []client.Entry
	for entry, err := range c.guest.List(c.request.Context(), c.getTarget(directory), client.ListOptions{StartAfter: after, KeyOrder: true, Linearizable: true}) {
		switch {
		case err != nil:
			return err
		case entry.Path == directory && entry.Type != client.TypeDirectory:
			return errcode.New(errcode.NotFound, "%q is not a directory", directory)
		case entry.Path == directory || entry.GetKey() <= after:
			continue
		}
		if len(entries) == pageEntryCount {
			data.NextURL = "?after=" + url.QueryEscape(entries[pageEntryCount-1].GetKey()) + "&path=" + url.QueryEscape(directory)
			break
		}
		entries = append(entries, entry)
	}
	return c.sendStream(htmlType, func(output io.Writer) error {
		err := templates.ExecuteTemplate(output, "top", data)
		for i := 0; i < len(entries) && err == nil; i++ {
			err = c.writeRow(output, entries[i], path.Base(entries[i].Path))
		}
		return cmp.Or(err, templates.ExecuteTemplate(output, "bottom", data))
	})
}

// sendArchive offers an incomplete archive only after it has refused the complete one.
func (c *call) sendArchive(directory string) error {
	options := web.ArchiveOptions{OmitsUnreadable: c.request.URL.Query().Has("incomplete")}
	err := c.guest.SendArchive(c.response, c.request, c.getTarget(directory), options)
	if !errors.Is(err, web.ErrUnreadableEntries) {
		return err
	}
	c.response.Header().Set("Content-Type", htmlType)
	c.response.WriteHeader(http.StatusConflict)
	data := page{GuestSession: c.session, BasePath: c.basePath, ArchiveURL: c.getURL("archive", directory)}
	_ = templates.ExecuteTemplate(c.response, "incomplete", data) // It fails only if the client has left.
	return nil
}

// sendAllFiles sends one page of the recursive listing. The first page links every other one, because `wget -r` follows
// only five levels of links, and would omit a deeper file without a message. The last page runs to the end of the listing.
func (c *call) sendAllFiles() error {
	pageCount := max((c.session.Tag.GetFileCount()+pageFileCount-1)/pageFileCount, 1)
	pageNumber, err := strconv.ParseUint(cmp.Or(c.request.URL.Query().Get("page"), "1"), 10, 64)
	if err != nil || pageNumber < 1 || pageNumber > pageCount {
		return errcode.New(errcode.NotFound, "page is not a number from 1 to %d", pageCount)
	}
	data := page{GuestSession: c.session, BasePath: c.basePath, Heading: fmt.Sprintf("All files, page %d of %d", pageNumber, pageCount)}
	if pageNumber < pageCount {
		data.NextURL = fmt.Sprint("?page=", pageNumber+1)
	}
	for number := uint64(2); pageNumber == 1 && number <= pageCount; number++ {
		data.PageNumbers = append(data.PageNumbers, number)
	}
	options := client.ListOptions{Recursive: true, Linearizable: true, SkipFileCount: (pageNumber - 1) * pageFileCount}
	return c.sendStream(htmlType, func(output io.Writer) error {
		if err := templates.ExecuteTemplate(output, "top", data); err != nil {
			return err
		}
		fileCount := 0
		for entry, err := range c.guest.List(c.request.Context(), c.getTarget(""), options) {
			if err == nil {
				err = c.writeRow(output, entry, entry.Path)
			}
			if err != nil {
				return err
			}
			if entry.Type == client.TypeFile {
				fileCount++
			}
			if fileCount == pageFileCount && pageNumber < pageCount {
				break
			}
		}
		return templates.ExecuteTemplate(output, "bottom", data)
	})
}

// streamWriter extends the deadline of a reply as long as bytes flow.
type streamWriter struct {
	response  http.ResponseWriter
	isStarted bool
}

func (w *streamWriter) Write(data []byte) (int, error) {
	w.isStarted = true
	_ = http.NewResponseController(w.response).SetWriteDeadline(time.Now().Add(streamWriteTimeout)) // Every connection has one.
	return w.response.Write(data)
}

// sendStream sends what write writes. If it returns an error, it has sent nothing. A later failure aborts the
// connection, so that the reply is visibly incomplete.
func (c *call) sendStream(contentType string, write func(io.Writer) error) error {
	c.response.Header().Set("Content-Type", contentType)
	stream := &streamWriter{response: c.response}
	buffered := bufio.NewWriterSize(stream, streamBufferSize)
	err := write(buffered)
	if err == nil {
		err = buffered.Flush()
	}
	if err != nil && stream.isStarted {
		panic(http.ErrAbortHandler)
	}
	return err
}
