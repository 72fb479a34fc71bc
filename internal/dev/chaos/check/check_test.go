package check

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/chaos/history"
)

// newHistory runs events one after another, a second each, unless they have their own times. The
// default outcome is OK.
func newHistory(events ...history.Event) []history.Event {
	for index := range events {
		event := &events[index]
		event.Start = cmp.Or(event.Start, time.Duration(2*index+1)*time.Second)
		event.End, event.Outcome = cmp.Or(event.End, event.Start+time.Second), cmp.Or(event.Outcome, history.OK)
	}
	slices.SortStableFunc(events, func(a, b history.Event) int { return cmp.Compare(a.Start, b.Start) })
	return events
}

func withOutcome(event history.Event, outcome history.Outcome) history.Event {
	event.Outcome = outcome
	return event
}

func withInterval(event history.Event, startSeconds, endSeconds int) history.Event {
	event.Start, event.End = time.Duration(startSeconds)*time.Second, time.Duration(endSeconds)*time.Second
	return event
}

func newProjectEvent(kind history.Kind, hash string) history.Event {
	return history.Event{Kind: kind, Name: "study", User: "bob", Path: "file", Hash: hash}
}

func newCollectionEvent(kind history.Kind, hash string) history.Event {
	return history.Event{Kind: kind, Name: "data", Path: "file", Hash: hash, ActualDigest: hash, ExpectedDigest: hash, Files: map[string]string{"file": hash}}
}

func newStripeEvent(kind history.Kind, fragments ...history.Fragment) history.Event {
	return history.Event{Kind: kind, Stripe: &history.Stripe{ID: 1, State: history.CommittedState, Region: "north", Layout: "0+2 x 0+1", Fragments: fragments}}
}

func TestCheckersSeparateLegalFromIllegalHistories(t *testing.T) {
	type events = []history.Event
	grant, revoke, remove := newProjectEvent(history.Grant, ""), newProjectEvent(history.Revoke, ""), newProjectEvent(history.RemoveItem, "")
	addOld, addNew := newProjectEvent(history.AddItem, "old"), newProjectEvent(history.AddItem, "new")
	readOld, refusal := newProjectEvent(history.Read, "old"), withOutcome(newProjectEvent(history.Resolve, ""), history.Refused)
	partialRead := withOutcome(readOld, history.Unavailable)
	partialRead.ActualDigest = "prefix"
	lostGrant, lostRevoke := withOutcome(grant, history.Unavailable), withOutcome(revoke, history.Unavailable)

	editOld, editNew := newCollectionEvent(history.Edit, "old"), newCollectionEvent(history.Edit, "new")
	publishOld, publishNew := newCollectionEvent(history.Publish, "old"), newCollectionEvent(history.Publish, "new")
	listOld, listNew, localListOld := newCollectionEvent(history.List, "old"), newCollectionEvent(history.List, "new"), newCollectionEvent(history.LocalList, "old")
	protect, release, restore := newCollectionEvent(history.Protect, "old"), newCollectionEvent(history.Release, "old"), newCollectionEvent(history.Restore, "old")
	copyPresent, copyAbsent := newCollectionEvent(history.ListCopies, "old"), newCollectionEvent(history.ListCopies, "")
	copyUnverified := newCollectionEvent(history.ListCopies, history.UnverifiedCopy)
	emptyProjectFetch, emptyCollectionFetch := history.Event{Kind: history.Fetch, Name: "study"}, history.Event{Kind: history.Fetch, Name: "data"}
	lookupOld := newCollectionEvent(history.Lookup, "old")
	changedRead := withOutcome(newCollectionEvent(history.Read, "old"), history.Corrupt)

	siteA := history.Event{Kind: history.Setup, Site: "a", Regions: []string{"north"}, PledgedBytes: 10}
	siteB := history.Event{Kind: history.Setup, Site: "b", Regions: []string{"north"}}
	first, second := history.Fragment{Site: "a", Disk: "1"}, history.Fragment{Site: "b", Disk: "1", Group: 1}
	manifest := newStripeEvent(history.Manifest, first, second)
	movedManifest := newStripeEvent(history.Manifest, history.Fragment{Site: "a", Disk: "2"}, second)
	repairedManifest := newStripeEvent(history.Manifest, history.Fragment{Site: "c", Generation: 2}, second)
	sized := history.Fragment{Site: "a", Disk: "1", Size: 10}
	sizedManifest, balancedManifest := newStripeEvent(history.Manifest, sized), newStripeEvent(history.Manifest, history.Fragment{Site: "a", Disk: "2", Size: 10})
	fullerDisk := newStripeEvent(history.Manifest, history.Fragment{Site: "a", Disk: "2", Size: 10})
	fullerDisk.Stripe.ID++
	newDiskSizes := func(capacityBytes uint64, later ...history.Event) []history.Event {
		return append([]history.Event{
			{Kind: history.DiskSize, Site: "a", Disk: "1", CapacityBytes: capacityBytes}, {Kind: history.DiskSize, Site: "a", Disk: "2", CapacityBytes: capacityBytes},
		}, later...)
	}
	deletion := history.Event{Kind: history.Manifest, Stripe: &history.Stripe{ID: 1, State: history.DeletedState}}
	diskFault := history.Event{Kind: history.Fault, Sites: []string{"a"}, Disk: "1"}
	missing := newStripeEvent(history.MissingFragment, first)
	missing.Site, missing.Disk = "a", "1"
	newDigest := func(logIndex uint64, hash string) history.Event {
		return history.Event{Kind: history.ReplicaDigest, LogIndex: logIndex, Hash: hash}
	}
	fill := history.Event{Kind: history.Fault, Detail: "fill-site", Sites: []string{"a"}}
	coreCrash := history.Event{Kind: history.Crash, Name: "a-core", Error: "panic: no space left on device"}
	agentCrash := history.Event{Kind: history.Crash, Name: "a-agent", Error: coreCrash.Error}
	grantWait, serviceWait := history.Event{Kind: history.AwaitGrant}, history.Event{Kind: history.AwaitRecovery, Detail: ServiceCondition}

	newTreeEvent := func(kind history.Kind, paths ...string) history.Event {
		event := history.Event{Kind: kind, Name: "tree", SnapshotID: 1, Files: map[string]string{}}
		for _, path := range paths {
			event.Files[path] = "entry"
		}
		return event
	}
	snapshot, treeRestore := newTreeEvent(history.Snapshot, "a"), newTreeEvent(history.RestoreTree, "a")
	mirrorA, mirrorB := newTreeEvent(history.Mirror, "a"), newTreeEvent(history.Mirror, "b")
	fetchA, mixedFetch := newTreeEvent(history.FetchTree, "a"), newTreeEvent(history.FetchTree, "a", "b")
	laterSnapshot := newTreeEvent(history.Snapshot, "b")
	laterSnapshot.SnapshotID = 2
	laterRestore := laterSnapshot
	laterRestore.Kind = history.RestoreTree
	prune := history.Event{Kind: history.Prune, Name: "tree", Count: 1}
	lostPrune := withOutcome(prune, history.Unavailable)
	refusedRead := withOutcome(newTreeEvent(history.ReadSnapshot), history.Refused)
	unavailableRead := withOutcome(refusedRead, history.Unavailable)
	wrongRead := unavailableRead
	wrongRead.ActualDigest = "other"
	treeRelease, reclamation := newTreeEvent(history.ReleaseTree), history.Event{Kind: history.Reclaim}
	narrowing := history.Event{Kind: history.Narrow, Name: "data", Regions: []string{"cape"}}
	newRegionListing := func(regions string) history.Event {
		return history.Event{Kind: history.ListRegions, Files: map[string]string{"data": regions}}
	}
	retain, freeze := newCollectionEvent(history.Retain, "old"), newCollectionEvent(history.Freeze, "old")
	heldRelease := newCollectionEvent(history.ReleaseHeld, "")
	heldRestore := newCollectionEvent(history.RestoreHeld, "old")

	allow, deny, probe := newProjectEvent(history.Allow, ""), newProjectEvent(history.Deny, ""), newProjectEvent(history.Probe, "")
	refusedProbe, partialProbe := withOutcome(probe, history.Refused), partialRead
	partialProbe.Kind = history.Probe
	finishedJob, cancellation := newTreeEvent(history.FinishJob, "a"), newCollectionEvent(history.CancelJob, "")
	lateCopy := newCollectionEvent(history.ListJobCopies, "late")

	for name, test := range map[string]struct {
		check          func([]history.Event) []Violation
		legal, illegal events
	}{
		"read after revocation":       {checkGrants, events{grant, revoke, withInterval(readOld, 2, 9)}, events{grant, revoke, readOld}},
		"bytes before an error":       {checkGrants, events{grant, partialRead}, events{grant, revoke, partialRead}},
		"delayed grant":               {checkGrants, events{revoke, lostGrant, readOld}, events{lostGrant, revoke, readOld}},
		"delayed revocation":          {checkGrants, events{addOld, lostRevoke, grant, readOld, refusal}, events{addOld, grant, lostRevoke, refusal, readOld}},
		"lost grant":                  {checkGrants, events{addOld, grant, revoke, refusal}, events{addOld, grant, refusal}},
		"removed item":                {checkProjectItems, events{grant, addOld, remove, refusal}, events{grant, addOld, remove, readOld}},
		"replaced pin":                {checkProjectItems, events{addOld, withOutcome(addNew, history.Failed), readOld}, events{addOld, addNew, readOld}},
		"lost item":                   {checkProjectItems, events{grant, addOld, revoke, refusal}, events{grant, addOld, refusal}},
		"incomplete project fetch":    {checkProjectItems, events{addOld, withOutcome(emptyProjectFetch, history.Corrupt)}, events{addOld, emptyProjectFetch}},
		"incomplete collection fetch": {checkPublisherOrder, events{editOld, emptyCollectionFetch}, events{editOld, publishOld, emptyCollectionFetch}},
		"unverified copy":             {checkDurableCopies, events{withOutcome(protect, history.Unavailable), copyUnverified, protect, copyPresent}, events{protect, copyUnverified}},
		"lost copy":                   {checkDurableCopies, events{protect, copyPresent, release, copyAbsent}, events{protect, copyPresent, copyAbsent}},
		"index goes back":             {checkPublisherOrder, events{editOld, editNew, listOld, listNew}, events{editOld, editNew, listNew, listOld}},
		"lost change":                 {checkPublisherOrder, events{editOld, publishOld, editNew, listOld}, events{editOld, editNew, publishNew, listOld}},
		"own write":                   {checkReadYourWrites, events{editOld, publishOld, editNew, localListOld}, events{editOld, editNew, publishNew, localListOld}},
		"own write in a lookup":       {checkReadYourWrites, events{editOld, publishOld, editNew, lookupOld}, events{editOld, editNew, publishNew, lookupOld}},
		"wrong bytes":                 {checkContent, events{readOld}, events{partialRead}},
		"false change":                {checkContent, events{editOld, editNew, changedRead}, events{editOld, changedRead}},
		"unlisted copy":               {checkRestore, events{protect, release}, events{protect, release, protect}},
		"failed restore":              {checkRestore, events{protect, restore}, events{protect, withOutcome(restore, history.Unavailable)}},
		"extra entry": {checkSnapshots,
			events{snapshot, fetchA, treeRestore},
			events{snapshot, mixedFetch, treeRestore}},
		"missing entry": {checkSnapshots,
			events{snapshot, treeRestore},
			events{snapshot, newTreeEvent(history.RestoreTree)}},
		"lost snapshot": {checkSnapshots,
			events{withOutcome(snapshot, history.Failed)},
			events{snapshot, fetchA}},
		"lost snapshot after a prune": {checkSnapshots,
			events{snapshot, laterSnapshot, prune, laterRestore},
			events{snapshot, prune, laterSnapshot, laterRestore}},
		"lost last snapshot": {checkSnapshots,
			events{snapshot, laterSnapshot, treeRelease},
			events{snapshot, laterSnapshot, prune, treeRestore}},
		"refused read of a snapshot": {checkSnapshotReads,
			events{snapshot, unavailableRead},
			events{snapshot, refusedRead}},
		"refused read before a prune": {checkSnapshotReads,
			events{snapshot, laterSnapshot, prune, refusedRead},
			events{snapshot, laterSnapshot, refusedRead, prune}},
		"delayed prune": {checkSnapshotReads,
			events{snapshot, lostPrune, laterSnapshot, refusedRead},
			events{snapshot, lostPrune, snapshot, refusedRead}},
		"wrong bytes of a released snapshot": {checkSnapshotReads,
			events{snapshot, treeRelease, refusedRead},
			events{snapshot, treeRelease, wrongRead}},
		"data left behind": {checkReclamation,
			events{reclamation},
			events{withOutcome(reclamation, history.Failed)}},
		"mixed versions": {checkProjectTrees,
			events{mirrorA, mirrorB, withInterval(fetchA, 2, 9)},
			events{mirrorA, mirrorB, withInterval(mixedFetch, 2, 9)}},
		"stale version": {checkProjectTrees,
			events{mirrorA, withOutcome(mirrorB, history.Failed), fetchA},
			events{mirrorA, mirrorB, fetchA}},
		"lost project": {checkProjectTrees,
			events{mirrorA, treeRestore},
			events{mirrorA, withOutcome(treeRestore, history.Unavailable)}},
		"wider copy": {checkRegions,
			events{newRegionListing("coast"), narrowing, newRegionListing("cape")},
			events{narrowing, newRegionListing("cape coast")}},
		"no copy in the region": {checkRegions,
			events{withOutcome(narrowing, history.Failed), newRegionListing("")},
			events{narrowing, newRegionListing("")}},
		"release of a held copy": {checkHolds,
			events{heldRelease, retain, heldRestore},
			events{retain, heldRelease, heldRestore}},
		"release of an archived copy": {checkHolds,
			events{heldRelease, newCollectionEvent(history.Archive, "old"), heldRestore},
			events{newCollectionEvent(history.Archive, "old"), heldRelease, heldRestore}},
		"protect over a quota": {checkQuotas,
			events{{Kind: history.ExceedQuota, Detail: "exit status 6"}},
			events{{Kind: history.ExceedQuota}}},
		"lost held copy": {checkHolds,
			events{freeze, heldRestore},
			events{freeze, withOutcome(heldRestore, history.Refused)}},
		"access after its end":         {checkAccess, events{allow, deny, withInterval(probe, 2, 9)}, events{allow, deny, probe}},
		"bytes after a denial":         {checkAccess, events{allow, partialProbe}, events{allow, deny, partialProbe}},
		"late allowance":               {checkAccess, events{deny, withOutcome(allow, history.Unavailable), probe}, events{withOutcome(allow, history.Unavailable), deny, probe}},
		"late denial":                  {checkAccess, events{allow, withOutcome(deny, history.Unavailable), refusedProbe}, events{withOutcome(deny, history.Unavailable), allow, refusedProbe}},
		"wrong bytes of a probe":       {checkContent, events{probe}, events{partialProbe}},
		"failed job":                   {checkJobs, events{finishedJob}, events{withOutcome(finishedJob, history.Unavailable)}},
		"save after a cancellation":    {checkJobs, events{withOutcome(cancellation, history.Unavailable), lateCopy}, events{cancellation, lateCopy}},
		"lost snapshot of a job":       {checkSnapshots, events{finishedJob, treeRestore}, events{finishedJob, newTreeEvent(history.RestoreTree)}},
		"leftover in a mirror":         {checkProjectTrees, events{mirrorA, newTreeEvent(history.RefreshMirror, "a")}, events{mirrorA, newTreeEvent(history.RefreshMirror, "a", "b")}},
		"site outside region":          {checkPlacement, events{siteA, siteB, manifest}, events{siteA, manifest}},
		"incomplete manifest":          {checkPlacement, events{siteA, newStripeEvent(history.DiskSample, first)}, events{siteA, newStripeEvent(history.Manifest, first)}},
		"two groups on a site's disks": {checkPlacement, events{newStripeEvent(history.DiskSample, first, second)}, events{newStripeEvent(history.DiskSample, first, history.Fragment{Site: "a", Disk: "2", Group: 1})}},
		"two fragments on a disk":      {checkPlacement, events{newStripeEvent(history.DiskSample, first, history.Fragment{Site: "a", Disk: "2", Index: 1})}, events{newStripeEvent(history.DiskSample, first, history.Fragment{Site: "a", Disk: "1", Index: 1})}},
		"pledge":                       {checkPlacement, events{siteA, {Kind: history.SiteUsage, Site: "a", UsedBytes: 10}}, events{siteA, {Kind: history.SiteUsage, Site: "a", UsedBytes: 11}}},
		"two disks in one generation":  {checkManifestForks, events{manifest, diskFault, movedManifest}, events{manifest, movedManifest}},
		"move between large disks":     {checkManifestForks, newDiskSizes(100, sizedManifest, balancedManifest), newDiskSizes(10_000, sizedManifest, balancedManifest)},
		"move to no emptier disk":      {checkManifestForks, newDiskSizes(100, fullerDisk, sizedManifest), newDiskSizes(100, fullerDisk, sizedManifest, balancedManifest)},
		"two sites in one generation":  {checkManifestForks, events{manifest, repairedManifest}, events{manifest, diskFault, newStripeEvent(history.Manifest, history.Fragment{Site: "c", Disk: "1"}, second)}},
		"two hashes":                   {checkManifestForks, events{manifest, manifest}, events{manifest, newStripeEvent(history.Manifest, history.Fragment{Site: "c", Generation: 2, Hash: "other"}, second)}},
		"generation goes back":         {checkManifestForks, events{manifest, repairedManifest}, events{repairedManifest, manifest}},
		"disk goes back":               {checkManifestForks, events{manifest, diskFault, movedManifest}, events{manifest, diskFault, movedManifest, manifest}},
		"deleted stripe returns":       {checkManifestForks, events{manifest, deletion}, events{deletion, manifest}},
		"missing fragment":             {checkFragmentPresence, events{diskFault, missing}, events{missing, diskFault}},
		"diverged replicas":            {checkReplicas, events{newDigest(1, "x"), newDigest(2, "y")}, events{newDigest(1, "x"), newDigest(1, "y")}},
		"changed foreign disk":         {checkForeignDisks, events{diskFault}, events{{Kind: history.ForeignWrite}}},
		"late grant":                   {checkGrantVisibility, events{withInterval(grantWait, 1, 31)}, events{withInterval(grantWait, 1, 32)}},
		"late recovery":                {checkRecovery, events{withInterval(serviceWait, 1, 61)}, events{withInterval(serviceWait, 1, 62)}},
		"core crash on full disks":     {checkCrashes, events{fill}, events{fill, coreCrash}},
		"agent crash on full disks":    {checkCrashes, events{fill}, events{fill, agentCrash}},
		"crash":                        {checkCrashes, nil, events{{Kind: history.Crash}}},
	} {
		t.Run(name, func(t *testing.T) {
			require.Empty(t, test.check(newHistory(test.legal...)))
			require.NotEmpty(t, test.check(newHistory(test.illegal...)))
		})
	}
}

func TestHistoryOfFailuresDoesNotPass(t *testing.T) {
	var events []history.Event
	for kind, count := range minSuccessCounts {
		events = append(events, slices.Repeat([]history.Event{{Kind: kind, Outcome: history.Unavailable}}, count)...)
	}
	require.Len(t, checkCoverage(events), len(minSuccessCounts)+1)
}
