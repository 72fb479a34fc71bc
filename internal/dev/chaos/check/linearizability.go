package check

import (
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/dev/chaos/history"
)

const (
	grantedValue = "granted"
	savedValue   = "saved"
)

// stableKeys has the time from which each key is set, for keys that no operation ever clears.
type stableKeys map[string]time.Duration

func findStableKeys(events []history.Event, setKind, clearKind history.Kind, getKey func(history.Event) string) stableKeys {
	keys := stableKeys{}
	for event := range selectEvents(events, setKind) {
		if _, exists := keys[getKey(event)]; !exists && event.Outcome == history.OK {
			keys[getKey(event)] = event.End
		}
	}
	for event := range selectEvents(events, clearKind) {
		delete(keys, getKey(event))
	}
	return keys
}

func (s stableKeys) isSet(key string, at time.Duration) bool {
	since, exists := s[key]
	return exists && since <= at
}

func getGrantKey(event history.Event) string { return event.Name + " for " + event.User }
func getPathKey(event history.Event) string  { return event.Name + ":" + event.Path }

func findNames(events []history.Event, kind history.Kind) map[string]bool {
	names := map[string]bool{}
	for event := range selectEvents(events, kind) {
		names[event.Name] = true
	}
	return names
}

// findPaths returns, by name, the paths that events of kind have changed.
func findPaths(events []history.Event, kind history.Kind) map[string]map[string]bool {
	paths := map[string]map[string]bool{}
	for event := range selectEvents(events, kind) {
		if paths[event.Name] == nil {
			paths[event.Name] = map[string]bool{}
		}
		if event.Path != "" {
			paths[event.Name][event.Path] = true
		}
		for path := range event.Files {
			paths[event.Name][path] = true
		}
	}
	return paths
}

// addListing adds a read of each file that event returned. If it succeeded, it also read the other
// knownPaths as absent.
func (r registerSet) addListing(event history.Event, knownPaths map[string]bool) {
	for path, hash := range event.Files {
		r.addRead(event.Name+":"+path, hash, event)
	}
	for path := range knownPaths {
		if _, isReturned := event.Files[path]; !isReturned && event.Outcome == history.OK {
			r.addRead(event.Name+":"+path, "", event)
		}
	}
}

// isConclusiveRefusal reports whether event was refused for lack of a grant or a file. A read from
// the durable tier may also be refused for lack of a copy, and a user for the departure of their site.
func isConclusiveRefusal(event history.Event, departures []history.Event) bool {
	return event.Outcome == history.Refused && event.Source != "durable" && !slices.ContainsFunc(departures, func(fault history.Event) bool {
		return fault.Start <= event.End && slices.Contains(fault.Sites, event.Site)
	})
}

func findDepartures(events []history.Event) []history.Event {
	return slices.DeleteFunc(slices.Collect(selectEvents(events, history.Fault)), func(fault history.Event) bool {
		return fault.Detail != "remove-site"
	})
}

// checkGrants treats each user's access to each project as a register. A fetch that succeeds, or
// that returns any byte, reads it as granted. A refusal of a file that is never removed reads it as revoked.
func checkGrants(events []history.Event) []Violation {
	stableItems := findStableKeys(events, history.AddItem, history.RemoveItem, getPathKey)
	projects, departures := findNames(events, history.Grant), findDepartures(events)
	registers := registerSet{}
	for _, event := range events {
		if !projects[event.Name] {
			continue
		}
		switch key := getGrantKey(event); event.Kind {
		case history.Grant:
			registers.addWrite(key, grantedValue, event)
		case history.Revoke:
			registers.addWrite(key, "", event)
		case history.Resolve, history.Read, history.Fetch:
			if event.Outcome == history.OK || event.ActualDigest != "" || len(event.Files) > 0 {
				registers.addRead(key, grantedValue, event)
			} else if isConclusiveRefusal(event, departures) && stableItems.isSet(getPathKey(event), event.Start) {
				registers.addRead(key, "", event)
			}
		}
	}
	return registers.checkLinearizability(fencedByClear)
}

// checkProjectItems treats each path of each project as a register that holds the pinned hash.
func checkProjectItems(events []history.Event) []Violation {
	stableGrants := findStableKeys(events, history.Grant, history.Revoke, getGrantKey)
	paths, departures := findPaths(events, history.AddItem), findDepartures(events)
	registers := registerSet{}
	for _, event := range events {
		if paths[event.Name] == nil {
			continue
		}
		switch key := getPathKey(event); event.Kind {
		case history.AddItem:
			registers.addWrite(key, event.Hash, event)
		case history.RemoveItem:
			registers.addWrite(key, "", event)
		case history.Resolve, history.Read:
			if event.Outcome == history.OK {
				registers.addRead(key, event.Hash, event)
			} else if event.Kind == history.Resolve && isConclusiveRefusal(event, departures) && stableGrants.isSet(getGrantKey(event), event.Start) {
				registers.addRead(key, "", event)
			}
		case history.Fetch:
			registers.addListing(event, paths[event.Name])
		}
	}
	return registers.checkLinearizability(fencedByClear)
}

// checkDurableCopies treats the durable copy of each unchanging file as a register.
func checkDurableCopies(events []history.Event) []Violation {
	registers := registerSet{}
	for event := range selectEvents(events, history.Protect, history.Release, history.ListCopies) {
		for path, hash := range event.Files {
			switch key := event.Name + ":" + path; {
			case event.Kind == history.Protect:
				registers.addWrite(key, savedValue, event)
			case event.Kind == history.Release:
				registers.addWrite(key, "", event)
			case hash == "":
				registers.addRead(key, "", event)
			default:
				registers.addRead(key, savedValue, event)
			}
		}
	}
	return append(registers.checkLinearizability(unordered), checkUnverifiedCopies(events)...)
}

// checkUnverifiedCopies requires a cause for each unverified copy: a protect that overlaps the listing, or an
// unacknowledged one, whose effect lasts until the next acknowledged protect.
func checkUnverifiedCopies(events []history.Event) []Violation {
	registers := registerSet{}
	for event := range selectEvents(events, history.Protect) {
		value := history.UnverifiedCopy
		if event.Outcome == history.OK {
			value = savedValue
		}
		for path := range event.Files {
			registers.addWrite(event.Name+":"+path, value, event)
		}
	}
	for event := range selectEvents(events, history.ListCopies) {
		for path, hash := range event.Files {
			key := event.Name + ":" + path
			if hash == history.UnverifiedCopy && !slices.ContainsFunc(registers[key], func(other registerOperation) bool {
				return other.operationType != readOperation && other.event.Start <= event.End && event.Start <= other.event.End
			}) {
				registers.addRead(key, hash, event)
			}
		}
	}
	return registers.checkLinearizability(unordered)
}

// checkPublisherOrder treats each path of each collection as a register that holds the indexed hash.
// The agent may index an edit at any time, but never after a later edit, and has done so when a
// rescan is acknowledged.
func checkPublisherOrder(events []history.Event) []Violation {
	paths, departures := findPaths(events, history.Edit), findDepartures(events)
	registers := registerSet{}
	for _, event := range events {
		if paths[event.Name] == nil {
			continue
		}
		switch isOK := event.Outcome == history.OK; {
		case event.Kind == history.Edit:
			event.Outcome = ""
			for path, hash := range event.Files {
				registers.addWrite(event.Name+":"+path, hash, event)
			}
		case event.Kind == history.Publish && isOK:
			for path := range paths[event.Name] {
				registers.addWrite(event.Name+":"+path, event.Files[path], event)
			}
		case event.Kind == history.List, event.Kind == history.Fetch:
			registers.addListing(event, paths[event.Name])
		case event.Kind == history.Resolve && (isOK || isConclusiveRefusal(event, departures)):
			registers.addRead(getPathKey(event), event.Hash, event)
		}
	}
	return registers.checkLinearizability(sequential)
}
