package console

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net/url"
	"slices"
	"sort"
	"strconv"
	"strings"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/base/errcode"
)

// maxSortedEntryCount bounds a directory that is sorted by size or time, since each of its pages reads all of it.
const maxSortedEntryCount = 20_000

// sortKey orders the rows by descending size or time. Pages divide at a sortKey, which other rows' changes do not move.
type sortKey struct {
	value   int64
	nameKey string
}

func compareSortKeys(a, b sortKey) int {
	return cmp.Or(cmp.Compare(b.value, a.value), strings.Compare(a.nameKey, b.nameKey))
}

func (k sortKey) encodeText() string { return fmt.Sprintf("%d:%s", k.value, k.nameKey) }

func parseSortKey(text string) (key sortKey, err error) {
	valueText, nameKey, _ := strings.Cut(text, ":")
	if key.value, err = strconv.ParseInt(valueText, 10, 64); err != nil {
		return key, errcode.New(errcode.Invalid, "the page's position is %.40q, expected that of an earlier page", text)
	}
	key.nameKey = nameKey
	return key, nil
}

// getSortKey gives directories the size 0 unless usesTotals is set.
func getSortKey(row entryRow, order string, usesTotals bool) sortKey {
	key := sortKey{nameKey: row.GetKey()}
	switch {
	case order == "size" && (usesTotals || row.Type != client.TypeDirectory):
		key.value = int64(row.Size)
	case order == "modified" && row.ModificationTime.IsZero():
		key.value = math.MinInt64
	case order == "modified":
		key.value = row.ModificationTime.UnixNano()
	}
	return key
}

func (v *directoryView) readSortedPage(ctx context.Context, e *exchange, query url.Values) error {
	if v.Order != "size" && v.Order != "modified" {
		return errcode.New(errcode.Invalid, "sort is %.40q, expected size or modified", v.Order)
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
	// The first page decides whether directories have their sizes in the order of all pages.
	positionText, usesTotals, timeout := cmp.Or(query.Get("after"), query.Get("before")), query.Has("totals"), detailTimeout
	if usesTotals {
		timeout = readTimeout
	}
	v.Rows = rows
	if v.addTotals(ctx, e, options, timeout); positionText == "" {
		usesTotals = v.Order == "size" && slices.ContainsFunc(rows, func(row entryRow) bool { return row.Totals != nil })
	} else if usesTotals && v.IsCounting {
		return errStillCounting
	}
	getKey := func(index int) sortKey { return getSortKey(rows[index], v.Order, usesTotals) }
	sort.SliceStable(rows, func(i, j int) bool { return compareSortKeys(getKey(i), getKey(j)) < 0 })
	findFirstAt := func(key sortKey) int {
		return sort.Search(len(rows), func(i int) bool { return compareSortKeys(getKey(i), key) >= 0 })
	}
	findFirstAfter := func(key sortKey) int {
		return sort.Search(len(rows), func(i int) bool { return compareSortKeys(getKey(i), key) > 0 })
	}
	start, end := 0, min(pageEntryCount, len(rows))
	if positionText != "" {
		position, err := parseSortKey(positionText)
		if err != nil {
			return err
		}
		if query.Get("after") != "" {
			start = findFirstAfter(position)
			end = min(start+pageEntryCount, len(rows))
		} else {
			end = findFirstAt(position)
			start = max(end-pageEntryCount, 0)
		}
		v.FirstURL = v.GetURL("browse", "sort", v.Order)
	}
	getURL := func(direction string, index int) string {
		parameters := []string{"sort", v.Order, direction, getKey(index).encodeText(), "version", v.FormatVersion()}
		if usesTotals {
			parameters = append(parameters, "totals", "1")
		}
		return v.GetURL("browse", parameters...)
	}
	if start < end {
		start, end = findFirstAt(getKey(start)), findFirstAfter(getKey(end-1)) // Versions of one path can have one key.
		if start > 0 {
			v.PreviousURL = getURL("before", start)
		}
		if end < len(rows) {
			v.NextURL = getURL("after", end-1)
		}
	}
	v.Rows = rows[start:end]
	return nil
}
