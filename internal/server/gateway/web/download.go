package web

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/network/transport"
)

const (
	// Each download reserves its first client.MinReadAheadSize bytes of buffers, which admits 1,024
	// large ones, and 256 of one user. Beyond that they compete for maxReadAheadMemory.
	maxReservedMemory     = 2 << 30
	maxUserReservedMemory = maxReservedMemory / 4
	maxReadAheadMemory    = 2 << 30
	// maxOpenUnsentSize replaces the 4 MiB that a socket takes from the reply to an open range, in bytes.
	maxOpenUnsentSize = 64 << 10
)

type connectionKey struct{}

// WithConnection is the ConnContext of a server whose handlers call SendFile.
func WithConnection(ctx context.Context, connection net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, connection)
}

// The conditions of a request that prevent a reply with content.
var (
	ErrPreconditionFailed = errors.New("the file is not the version that the request requires")
	ErrNotModified        = errors.New("the file has not been modified")
	ErrInvalidRange       = errors.New("the requested range is not satisfiable")
)

// Reply is the part of a file that answers a request.
type Reply struct {
	Offset, Length uint64
	IsPartial      bool
	// IsValidated says that the request named this version, by If-Match or If-Range.
	IsValidated bool
	// HasDateCondition says that the request had If-Unmodified-Since, which an mtime can satisfy by mistake.
	HasDateCondition bool
	// isOpen says that the client may close the connection after the first bytes.
	isOpen bool
	entry  *client.Entry
}

// GetETag returns the entity tag of a file. It cannot be mistaken for an MD5 hash, of one part or many.
func GetETag(entry *client.Entry) string { return `"blake3-` + entry.Hash + `"` }

// GetLastModified returns the time by which clients tell whether a file has changed.
func GetLastModified(entry *client.Entry) time.Time {
	return entry.ModificationTime.Add(entry.VersionDelay)
}

// PlanReply applies the conditions and the range of request to entry, as RFC 9110 orders them, and
// sets the validators in header. With ErrInvalidRange it returns an empty, partial reply.
func PlanReply(header http.Header, request *http.Request, entry *client.Entry) (Reply, error) {
	etag, modificationTime := GetETag(entry), GetLastModified(entry).Truncate(time.Second)
	header["ETag"] = []string{etag}
	header.Set("Last-Modified", modificationTime.UTC().Format(http.TimeFormat))
	if tags := request.Header.Get("If-Match"); tags != "" {
		if !containsETag(tags, etag) {
			return Reply{}, ErrPreconditionFailed
		}
	} else if limit, err := http.ParseTime(request.Header.Get("If-Unmodified-Since")); err == nil && modificationTime.After(limit) {
		return Reply{}, ErrPreconditionFailed
	}
	// If-Modified-Since is ignored, because content can change while its mtime does not.
	if containsETag(request.Header.Get("If-None-Match"), etag) {
		return Reply{}, ErrNotModified
	}
	whole := Reply{Length: entry.Size, HasDateCondition: request.Header.Get("If-Unmodified-Since") != "", entry: entry}
	// htslib requests the whole file to read its header.
	whole.isOpen = strings.HasSuffix(request.Header.Get("Range"), "-") || strings.Contains(request.UserAgent(), "htslib/")
	whole.IsValidated = request.Header.Get("If-Range") == etag || isSameETag(request.Header.Get("If-Match"), etag)
	if validator := request.Header.Get("If-Range"); validator != "" && validator != etag {
		return whole, nil
	}
	offset, length, isValid := parseRange(request.Header.Get("Range"), entry.Size)
	if !isValid {
		return whole, nil
	}
	partial := whole
	partial.Offset, partial.Length, partial.IsPartial = offset, length, true
	if length == 0 {
		header.Set("Content-Range", fmt.Sprintf("bytes */%d", entry.Size))
		return partial, ErrInvalidRange
	}
	return partial, nil
}

// isSameETag also accepts a tag without quotes, as S3 does.
func isSameETag(tag, etag string) bool { return tag == etag || `"`+tag+`"` == etag }

func containsETag(list, etag string) bool {
	for tag := range strings.SplitSeq(list, ",") {
		if tag = strings.TrimSpace(tag); tag == "*" || isSameETag(tag, etag) {
			return true
		}
	}
	return false
}

// parseRange decodes a Range header with one range. length is 0 if it selects nothing. A header that
// is not valid is to be ignored.
func parseRange(text string, size uint64) (offset, length uint64, isValid bool) {
	text, hasUnit := strings.CutPrefix(text, "bytes=")
	firstText, lastText, hasDash := strings.Cut(text, "-")
	first, isFirstValid := parseOffset(firstText)
	last, isLastValid := parseOffset(lastText)
	switch {
	case !hasUnit || !hasDash:
		return 0, 0, false
	case firstText == "" && isLastValid:
		return size - min(last, size), min(last, size), true
	case !isFirstValid || lastText != "" && (!isLastValid || last < first):
		return 0, 0, false
	case first >= size:
		return 0, 0, true
	case lastText == "":
		return first, size - first, true
	default:
		return first, min(last, size-1) - first + 1, true
	}
}

// parseOffset saturates at the largest uint64.
func parseOffset(text string) (uint64, bool) {
	offset, err := strconv.ParseUint(text, 10, 64)
	return offset, err == nil || errors.Is(err, strconv.ErrRange)
}

// WriteHeader sends the status and the headers of the reply. Its content type is never one that a
// browser would run.
func (r Reply) WriteHeader(response http.ResponseWriter) {
	header := response.Header()
	header.Set("Accept-Ranges", "bytes")
	header.Set("Content-Type", "application/octet-stream")
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Content-Length", strconv.FormatUint(r.Length, 10))
	if !r.IsPartial {
		response.WriteHeader(http.StatusOK)
		return
	}
	header.Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", r.Offset, r.Offset+r.Length-1, r.entry.Size))
	response.WriteHeader(http.StatusPartialContent)
}

// SendFile sends reply. It returns an error, and sends nothing, if the first block cannot be read.
// After that an error aborts the connection, so that the download is visibly short.
func (c *Client) SendFile(ctx context.Context, response http.ResponseWriter, file *client.File, reply Reply) error {
	body := &bodyWriter{response: response, writeHeader: reply.WriteHeader}
	return c.sendBody(ctx, body, int64(min(reply.Length, client.MinReadAheadSize)), func() error {
		writeRange := file.WriteRange
		if reply.isOpen {
			// The read-ahead follows what is written, which must therefore follow what the client reads.
			connection, _ := ctx.Value(connectionKey{}).(net.Conn)
			transport.LimitUnsentSize(connection, maxOpenUnsentSize)
			defer transport.LimitUnsentSize(connection, 0)
			writeRange = file.WriteOpenRange
		}
		_, err := writeRange(ctx, body, reply.Offset, reply.Length)
		return err
	})
}

// sendBody calls writeBody once memorySize bytes are reserved, and treats its error as SendFile documents.
func (c *Client) sendBody(ctx context.Context, body *bodyWriter, memorySize int64, writeBody func() error) error {
	waitContext, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	releaseUserBytes, err := c.reservedMemory.reserveBytes(waitContext, body, memorySize)
	if err != nil {
		return errcode.New(errcode.Unavailable, "%s has too many downloads at this gateway", c.Profile.Principal)
	}
	defer releaseUserBytes()
	releaseBytes, err := c.pool.reservedMemory.reserveBytes(waitContext, body, memorySize)
	if err != nil {
		return errcode.New(errcode.Unavailable, "the gateway is serving too many downloads")
	}
	defer releaseBytes()
	err = writeBody()
	if err != nil && body.isStarted {
		panic(http.ErrAbortHandler)
	}
	if err == nil && !body.isStarted {
		body.writeHeader(body.response)
	}
	return err
}

// GetStatusCode returns the HTTP status for an error of this package or of package client.
func GetStatusCode(err error) int {
	for sentinel, status := range map[error]int{
		ErrPreconditionFailed: http.StatusPreconditionFailed, ErrNotModified: http.StatusNotModified, ErrInvalidRange: http.StatusRequestedRangeNotSatisfiable,
	} {
		if errors.Is(err, sentinel) {
			return status
		}
	}
	return errcode.GetHTTPStatus(errcode.Get(err))
}
