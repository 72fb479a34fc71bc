package s3

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/server/gateway/web"
)

const (
	// maxKeyCount is the largest page of a listing, as in Amazon S3.
	maxKeyCount = 1000
	// minSplitSize is in bytes. Smaller listed objects can be very many, so their records are bounded.
	minSplitSize = 4 << 20
)

// listQuery selects a page. Keys and common prefixes up to and including after are omitted.
type listQuery struct {
	prefix, delimiter, after string
	maxKeyCount              int
	// version is that of the earlier pages, which only a continuation token carries.
	version client.ProjectVersion
	// listingTime is the result of waitForListingTime for the first page.
	listingTime time.Time
}

type listPage struct {
	files          []client.Entry
	commonPrefixes []string
	// lastItem is the last key or common prefix of the page.
	lastItem    string
	isTruncated bool
	version     client.ProjectVersion
}

// keyText is a key in XML. Unlike encoding/xml, it never replaces a byte: a key that XML cannot
// hold makes the client's parser fail, or retry with encoding-type=url, rather than name another file.
type keyText struct {
	Escaped string `xml:",innerxml"`
}

type listedObject struct {
	Key                keyText
	LastModified, ETag string
	Size               uint64
	StorageClass       string
}

// listResult has the fields of both versions of ListObjects.
type listResult struct {
	Name                                      string
	Prefix                                    keyText
	Delimiter, Marker, NextMarker, StartAfter *keyText
	ContinuationToken                         string `xml:",omitempty"`
	NextContinuationToken                     string `xml:",omitempty"`
	EncodingType                              string `xml:",omitempty"`
	KeyCount                                  *int
	MaxKeys                                   int
	IsTruncated                               bool
	Contents                                  []listedObject
	CommonPrefixes                            []struct{ Prefix keyText }
}

func (c *call) listObjects() error {
	isVersion2 := c.query.Get("list-type") == "2"
	query, err := c.parseListQuery(isVersion2)
	if err != nil {
		return err
	}
	page, err := c.readPage(query)
	if err != nil {
		return err
	}
	if err := c.checkMarker(query, page); err != nil {
		return err
	}
	if err := c.recordPage(query, page); err != nil {
		return err
	}
	result := listResult{
		Name: c.bucket, Prefix: c.encodeKey(query.prefix), Delimiter: c.encodeOptionalKey(query.delimiter),
		EncodingType: c.query.Get("encoding-type"), MaxKeys: query.maxKeyCount, IsTruncated: page.isTruncated,
	}
	if isVersion2 {
		result.KeyCount = new(len(page.files) + len(page.commonPrefixes))
		result.ContinuationToken, result.StartAfter = c.query.Get("continuation-token"), c.encodeOptionalKey(c.query.Get("start-after"))
	} else {
		result.Marker = new(c.encodeKey(query.after))
	}
	if page.isTruncated && isVersion2 {
		result.NextContinuationToken = appendListingTime(formatToken(page.lastItem, page.version), query.listingTime)
	} else if page.isTruncated {
		result.NextMarker = c.encodeOptionalKey(appendListingTime(page.lastItem, query.listingTime))
	}
	for _, file := range page.files {
		lastModified := formatTime(cmp.Or(query.listingTime, web.GetLastModified(&file)))
		result.Contents = append(result.Contents, listedObject{c.encodeKey(file.Path), lastModified, web.GetETag(&file), file.Size, "STANDARD"})
	}
	for _, prefix := range page.commonPrefixes {
		result.CommonPrefixes = append(result.CommonPrefixes, struct{ Prefix keyText }{c.encodeKey(prefix)})
	}
	writeXML(c.response, http.StatusOK, "ListBucketResult", result)
	return nil
}

// newMarkerEntry stands for the version of a listing at marker. No object has its path.
func newMarkerEntry(query listQuery, marker string, version client.ProjectVersion) client.Entry {
	return client.Entry{
		Path: fmt.Sprintf("\x00%q%q%q", query.prefix, query.delimiter, marker), Hash: formatToken("", version),
	}
}

// checkMarker fails if a marker, which carries no version, has ended a page of another project version. The
// request may continue any listing by its key.
func (c *call) checkMarker(query listQuery, page listPage) error {
	if query.after == "" || query.version != (client.ProjectVersion{}) || page.version.ProjectID == 0 {
		return nil
	}
	marker := newMarkerEntry(query, query.after, page.version)
	history, err := c.versions.searchFiles(getDayPrefix(c.key), c.key, c.bucket, marker)
	if history.hasOtherVersion || c.versions.mayLackRecords(c.key) {
		return newError(http.StatusPreconditionFailed, "PreconditionFailed", "project %q may have changed since these keys "+
			"listed it up to %q; %s, or page with continuation tokens", c.bucket, query.after, newKeysRemedy)
	}
	return err
}

// recordPage records the version of each file, from whose size a client may plan its ranges, and of the marker.
func (c *call) recordPage(query listQuery, page listPage) error {
	var entries []client.Entry
	for _, file := range page.files {
		if file.Size >= minSplitSize {
			entries = append(entries, file)
		}
	}
	largeFiles := entries
	if page.isTruncated && page.version.ProjectID != 0 {
		entries = append(entries, newMarkerEntry(query, page.lastItem, page.version))
	}
	if _, err := c.versions.recordVersions(c.key, c.bucket, entries...); err != nil {
		return err
	}
	var records errgroup.Group
	if c.key.isForProcess {
		records.Go(func() error { return c.versions.recordSharedListing(c.key, c.bucket, page.files, largeFiles) })
	}
	return cmp.Or(c.versions.recordListedFiles(c.key, c.bucket, page.files...), records.Wait())
}

func (c *call) parseListQuery(isVersion2 bool) (listQuery, error) {
	query := listQuery{prefix: c.query.Get("prefix"), delimiter: c.query.Get("delimiter")}
	query.after, query.listingTime = cutListingTime(c.query.Get("marker"))
	newInvalidError := func(name, expected string) error {
		return newError(http.StatusBadRequest, "InvalidArgument", "%s is %q, expected %s", name, c.query.Get(name), expected)
	}
	count, err := strconv.ParseUint(cmp.Or(c.query.Get("max-keys"), fmt.Sprint(maxKeyCount)), 10, 64)
	if err != nil {
		return query, newInvalidError("max-keys", "a non-negative integer")
	}
	query.maxKeyCount = int(min(count, maxKeyCount))
	if encoding := c.query.Get("encoding-type"); encoding != "" && encoding != "url" {
		return query, newInvalidError("encoding-type", "url")
	}
	if isVersion2 {
		var token string
		token, query.listingTime = cutListingTime(c.query.Get("continuation-token"))
		lastItem, version, err := parseToken(token)
		if err != nil {
			return query, newInvalidError("continuation-token", "a token of an earlier page")
		}
		query.after, query.version = cmp.Or(lastItem, c.query.Get("start-after")), version
	}
	if query.listingTime.IsZero() {
		query.listingTime = c.waitForListingTime()
	}
	return query, nil
}

// formatToken returns the continuation token "ITEM.PROJECT_ID.ITEM_VERSION".
func formatToken(lastItem string, version client.ProjectVersion) string {
	return fmt.Sprintf("%s.%d.%d", base64.RawURLEncoding.EncodeToString([]byte(lastItem)), version.ProjectID, version.ItemVersion)
}

// parseToken also accepts the empty token.
func parseToken(token string) (lastItem string, version client.ProjectVersion, err error) {
	encodedItem, versionText, hasVersion := strings.Cut(token, ".")
	item, err := base64.RawURLEncoding.DecodeString(encodedItem)
	if err == nil && hasVersion {
		_, err = fmt.Sscanf(versionText, "%d.%d\n", &version.ProjectID, &version.ItemVersion)
	}
	return string(item), version, err
}

// readPage lists the directory that contains the prefix, from the first path that can match. With the
// delimiter "/" it lists one level, and reads each subdirectory only up to its first regular file.
func (c *call) readPage(query listQuery) (page listPage, _ error) {
	ctx := c.request.Context()
	directory := client.Target{Name: c.target.Name, Tag: c.target.Tag, Path: query.prefix[:max(strings.LastIndexByte(query.prefix, '/'), 0)]}
	// The index refuses a start that no path could have, and takes a final slash as the end of that
	// subtree. An earlier start only repeats entries that are filtered below.
	start, _, _ := strings.Cut(max(query.after, getPredecessor(query.prefix)), "\x00")
	start = strings.TrimRight(start[:min(len(start), names.MaxPathSize)], "/")
	options := client.ListOptions{
		Recursive: query.delimiter != "/", StartAfter: start, KeyOrder: true, Linearizable: true, Version: &page.version,
		RequiresScannedIndex:     true, // A client may be `aws s3 sync --delete`.
		OmitsFilelessDirectories: true,
	}
	page.lastItem, page.version = query.after, query.version
	for entry, err := range c.user.List(ctx, directory, options) {
		if err != nil {
			if err = c.user.CheckAbsence(ctx, c.target, err); err != nil {
				return listPage{}, err
			}
			break
		}
		item := entry.GetKey()
		isCommonPrefix := strings.HasSuffix(item, "/")
		rest, hasPrefix := strings.CutPrefix(item, query.prefix)
		if !hasPrefix && item > query.prefix {
			break
		}
		if !hasPrefix || !isCommonPrefix && entry.Type != client.TypeFile {
			continue
		}
		if end := strings.Index(rest, query.delimiter); query.delimiter != "" && end >= 0 {
			item, isCommonPrefix = query.prefix+rest[:end]+query.delimiter, true
		}
		if item <= page.lastItem {
			continue
		}
		if len(page.files)+len(page.commonPrefixes) == query.maxKeyCount {
			page.isTruncated = query.maxKeyCount > 0
			break
		}
		page.lastItem = item
		if isCommonPrefix {
			page.commonPrefixes = append(page.commonPrefixes, item)
		} else {
			page.files = append(page.files, entry)
		}
	}
	return page, nil
}

// getPredecessor returns a string that sorts shortly before prefix.
func getPredecessor(prefix string) string {
	if prefix == "" || prefix[len(prefix)-1] <= 1 {
		return ""
	}
	return prefix[:len(prefix)-1] + string([]byte{prefix[len(prefix)-1] - 1, 0xff})
}

func (c *call) encodeKey(key string) keyText {
	if c.query.Get("encoding-type") == "url" {
		return keyText{encodeURI(key, "/")}
	}
	escaped := make([]byte, 0, len(key))
	for _, character := range []byte(key) {
		if character < ' ' || strings.IndexByte("<>&", character) >= 0 {
			escaped = fmt.Appendf(escaped, "&#x%X;", character)
		} else {
			escaped = append(escaped, character)
		}
	}
	return keyText{string(escaped)}
}

func (c *call) encodeOptionalKey(key string) *keyText {
	if key == "" {
		return nil
	}
	return new(c.encodeKey(key))
}
