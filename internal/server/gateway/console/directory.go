package console

import (
	"cmp"
	"context"
	"fmt"
	"net/url"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
)

const (
	// pageEntryCount is the number of entries on one page.
	pageEntryCount = 200
	// maxSortedEntryCount bounds a directory that is sorted by size or time, since each of its pages reads all of it.
	maxSortedEntryCount = 20_000
	// maxTrailSize bounds the bytes with which a URL recalls the pages before it.
	maxTrailSize = 1024
)

type directoryView struct {
	Header nameHeader
	location
	Rows []entryRow
	// Order is "", "size" or "modified".
	Order                          string
	FirstURL, PreviousURL, NextURL string
	// Totals is nil if they are unknown. IsCounting is set if they were late.
	Totals             *client.Totals
	IsCounting         bool
	OfflineCollections []string
	// HasOutage is set while a copy that Totals counts may be unreadable.
	HasOutage bool
	// ListingNanos precedes the listing.
	ListingNanos int64

	// version is that of a project, which the other pages must have too.
	version   client.ProjectVersion
	isManager bool
}

// CanSelect reports whether the viewer may add the rows to a project, or remove them from this one.
func (v *directoryView) CanSelect() bool {
	if !v.Header.IsProject {
		return v.Header.IsOwner && !v.IncludesDeleted
	}
	// The owner of a collection can always withdraw its files.
	return len(v.Header.ownedCollections) > 0 || !v.Header.IsFrozen && (v.Header.IsOwner || v.isManager && v.Tag == "")
}

// CanUpdate reports whether the viewer owns a collection of the project, and may pin its current files.
func (v *directoryView) CanUpdate() bool {
	return len(v.Header.ownedCollections) > 0 && !v.Header.IsFrozen && v.Tag == "" && (v.Header.IsOwner || v.isManager)
}

// FormatVersion returns "" for a collection.
func (v *directoryView) FormatVersion() string { return formatProjectVersion(v.version) }

func formatProjectVersion(version client.ProjectVersion) string {
	if version.ProjectID == 0 {
		return ""
	}
	return fmt.Sprintf("%d.%d", version.ProjectID, version.ItemVersion)
}

func parseProjectVersion(query url.Values) (version client.ProjectVersion, _ error) {
	if text := query.Get("version"); text != "" {
		if _, err := fmt.Sscanf(text, "%d.%d\n", &version.ProjectID, &version.ItemVersion); err != nil {
			return version, errcode.New(errcode.Invalid, "version is %.40q, expected that of an earlier page", text)
		}
	}
	return version, nil
}

type entryRow struct {
	client.Entry
	// Label is the path beneath the listed directory. URL is empty for an entry that cannot be opened.
	Label, URL string
	// IsOld is set for the saved version of a changed or deleted file.
	IsOld, IsSelectable bool
}

func newEntryRow(directory location, entry client.Entry) entryRow {
	row := entryRow{Entry: entry, IsOld: directory.IncludesDeleted && entry.Superseded}
	if row.Label = strings.TrimPrefix(entry.Path, directory.Path+"/"); entry.Path == directory.Path {
		row.Label = path.Base(entry.Path)
	}
	switch file := directory.WithPath(entry.Path).WithDeleted(false); {
	case entry.Type == client.TypeDirectory:
		row.URL = directory.WithPath(entry.Path).GetURL("browse")
	case entry.Type != client.TypeFile || entry.IsUnreadable():
	case row.IsOld:
		row.URL = file.GetURL("download", "hash", entry.Hash)
	default:
		row.URL = file.GetURL("download")
	}
	return row
}

func showDirectory(ctx context.Context, e *exchange) (err error) {
	view, query := &directoryView{ListingNanos: time.Now().UnixNano()}, e.request.URL.Query()
	if view.location, err = parseLocation(e.request); err != nil {
		return err
	}
	if view.version, err = parseProjectVersion(query); err != nil {
		return err
	}
	detailContext, cancel := context.WithTimeout(ctx, detailTimeout)
	defer cancel()
	var details sync.WaitGroup
	details.Go(func() { view.OfflineCollections, _ = e.viewer.ListOfflineCollections(detailContext, view.Name) }) // The listing reports a failure.
	details.Go(func() { view.HasOutage = hasOutage(detailContext, e.viewer) })
	if view.Header, err = e.loadHeader(ctx, "browse"); err != nil {
		return err
	}
	if view.Header.isUnpublished && view.Header.IsOwner && view.SnapshotID == 0 {
		view.IncludesDeleted = true // It has only durable copies.
	}
	if view.IncludesDeleted && view.Header.IsProject {
		return errcode.New(errcode.Invalid, "project %q has no deleted files; its tags have earlier versions", view.Name)
	}
	if !view.Header.IsOwner && len(view.Header.managers) > 0 {
		var groups []client.Group
		if slices.ContainsFunc(view.Header.managers, names.IsGroup) {
			if groups, err = e.viewer.ListGroups(ctx); err != nil {
				return err
			}
		}
		view.isManager = slices.ContainsFunc(view.Header.managers, func(grantee string) bool { return e.includesViewer(grantee, groups) })
	}
	if view.Order = query.Get("sort"); view.Order == "" {
		err = view.readNamePage(ctx, e, query)
	} else {
		err = view.readSortedPage(ctx, e, query)
	}
	if err != nil {
		return err
	}
	for i := range view.Rows {
		view.Rows[i].IsSelectable = view.CanSelect()
	}
	details.Wait()
	return e.renderPage("directory", view.String(), view)
}

// readRows returns the rows after options.StartAfter: limit of them, and the further versions of the last one.
func (v *directoryView) readRows(
	ctx context.Context, e *exchange, options client.ListOptions, limit int,
) (rows []entryRow, hasMore bool, _ error) {
	for entry, err := range e.viewer.List(ctx, v.Target, options) {
		if err != nil {
			return nil, false, err
		}
		if entry.GetKey() <= options.StartAfter || entry.Path == v.Path && entry.Type == client.TypeDirectory {
			continue
		}
		if len(rows) >= limit && entry.GetKey() != rows[len(rows)-1].GetKey() {
			return rows, true, nil
		}
		rows = append(rows, newEntryRow(v.location, entry))
	}
	return rows, false, nil
}

func (v *directoryView) readNamePage(ctx context.Context, e *exchange, query url.Values) error {
	options := v.newListOptions()
	options.StartAfter, options.Version = query.Get("after"), &v.version
	options.IncludeLinkTexts()
	if start := query.Get("start"); start != "" {
		options.StartAfter = getPrecedingKey(strings.TrimPrefix(v.Path+"/", "/") + start)
	}
	if options.StartAfter != "" {
		if err := v.requireDirectory(ctx, e); err != nil {
			return err
		}
	}
	rows, hasMore, err := v.readRows(ctx, e, options, pageEntryCount)
	if err != nil {
		return err
	}
	v.Rows = rows
	v.addTotals(ctx, e, options)
	// The core lists only forwards, so the trail has the starts of the earlier pages, latest first. "/" is the first page.
	getURL := func(after string, trail []string) string {
		parameters, size := []string{"after", strings.TrimPrefix(after, "/"), "version", v.FormatVersion()}, 0
		for _, key := range trail {
			if size += len(key) + len("&trail="); size > maxTrailSize {
				break
			}
			parameters = append(parameters, "trail", key)
		}
		return v.GetURL("browse", parameters...)
	}
	trail := query["trail"]
	if options.StartAfter != "" {
		v.FirstURL = v.GetURL("browse")
	}
	if len(trail) > 0 {
		v.PreviousURL = getURL(trail[0], trail[1:])
	}
	if hasMore {
		v.NextURL = getURL(rows[len(rows)-1].GetKey(), append([]string{cmp.Or(options.StartAfter, "/")}, trail...))
	}
	return nil
}

// getPrecedingKey returns a key just before key, which is not empty. Only names with bytes that UTF-8 lacks lie between.
func getPrecedingKey(key string) string {
	return key[:len(key)-1] + string([]byte{max(key[len(key)-1], 2) - 1, 0xff, 0xff})
}

func (v *directoryView) readSortedPage(ctx context.Context, e *exchange, query url.Values) error {
	compareRows := map[string]func(a, b entryRow) int{
		"size":     func(a, b entryRow) int { return cmp.Compare(b.Size, a.Size) },
		"modified": func(a, b entryRow) int { return b.ModificationTime.Compare(a.ModificationTime) },
	}[v.Order]
	offset, err := strconv.Atoi(cmp.Or(query.Get("offset"), "0"))
	if compareRows == nil || err != nil || offset < 0 || offset > maxSortedEntryCount {
		return errcode.New(errcode.Invalid, "sort is %.40q and offset %.40q, expected size or modified, and a row's index", v.Order, query.Get("offset"))
	}
	options := v.newListOptions()
	options.Version = &v.version
	options.IncludeLinkTexts()
	rows, hasMore, err := v.readRows(ctx, e, options, maxSortedEntryCount)
	if err != nil {
		return err
	}
	if hasMore {
		return errcode.New(errcode.Invalid, "a directory with more than %d entries is sorted only by name", maxSortedEntryCount)
	}
	v.Rows = rows
	v.addTotals(ctx, e, options)
	slices.SortStableFunc(rows, compareRows)
	getURL := func(offset int) string {
		return v.GetURL("browse", "sort", v.Order, "offset", strconv.Itoa(offset), "version", v.FormatVersion())
	}
	if offset > 0 {
		v.FirstURL, v.PreviousURL = v.GetURL("browse", "sort", v.Order), getURL(max(offset-pageEntryCount, 0))
	}
	if offset+pageEntryCount < len(rows) {
		v.NextURL = getURL(offset + pageEntryCount)
	}
	v.Rows = rows[min(offset, len(rows)):min(offset+pageEntryCount, len(rows))]
	return nil
}
