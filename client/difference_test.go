package client

import (
	"iter"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDirectoryThatBecomesEmptyIsNoDifference(t *testing.T) {
	listEntry := func(entry Entry) iter.Seq2[Entry, error] {
		return func(yield func(Entry, error) bool) { yield(entry, nil) }
	}
	listDifferences := func(oldEntry, newEntry Entry) (differences []Difference) {
		for difference, err := range compareListings(listEntry(oldEntry), listEntry(newEntry)) {
			require.NoError(t, err)
			differences = append(differences, difference)
		}
		return differences
	}
	file, empty := Entry{Path: "c/f", Type: TypeFile}, Entry{Path: "c", Type: TypeDirectory}
	require.Equal(t, []Difference{{"c/f", ChangeRemoved}}, listDifferences(file, empty))
	require.Equal(t, []Difference{{"c/f", ChangeAdded}}, listDifferences(empty, file))
	require.Equal(t, []Difference{{"c", ChangeAdded}}, listDifferences(empty, Entry{Path: "c", Type: TypeFile}))
	require.NotEmpty(t, listDifferences(empty, Entry{Path: "c", Type: TypeDirectory, Missing: true}))
}
