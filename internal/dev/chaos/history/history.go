// Package history defines the record of a fault campaign: every request with its response, every
// fault, and every observation of disks and replicas. It depends on no other package of the product.
package history

import (
	"bufio"
	"cmp"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"time"
)

// Kind is the type of an event.
type Kind string

// Client operations. Files maps a path to its hash; an absent or empty hash means no file.
const (
	Edit          Kind = "edit"           // Files were changed in the directory of collection Name
	Publish       Kind = "publish"        // a rescan while the directory held Files
	List          Kind = "list"           // a linearizable listing of collection Name gave Files
	LocalList     Kind = "local-list"     // the same from the nearest replica
	Lookup        Kind = "lookup"         // the same for Path alone
	Grant         Kind = "grant"          // User was granted project Name
	Revoke        Kind = "revoke"         // User's grant was revoked
	AddItem       Kind = "add-item"       // Path was pinned in project Name while its hash was Hash
	RemoveItem    Kind = "remove-item"    // Path was removed from project Name
	Resolve       Kind = "resolve"        // User resolved Name:Path to Hash for a fetch
	Read          Kind = "read"           // User read a range of the version Hash
	Fetch         Kind = "fetch"          // User fetched Name to a directory, which then held Files
	Protect       Kind = "protect"        // Files of collection Name were protected
	Release       Kind = "release"        // their durable copies were released
	ListCopies    Kind = "list-copies"    // a linearizable listing gave Files; a file without a copy has an empty hash; see UnverifiedCopy
	AwaitGrant    Kind = "await-grant"    // from the acknowledgement of a grant until User saw it
	Restore       Kind = "restore"        // the version Hash was read after the promised failure
	AwaitRecovery Kind = "await-recovery" // from the end of the faults until the condition Detail held
)

// Operations on whole trees. Files maps each quoted path to its type, mode, mtime and content.
const (
	Snapshot    Kind = "snapshot"     // Name:Path held Files, and was protected as SnapshotID
	Mirror      Kind = "mirror"       // project Name was updated while its directory held Files
	FetchTree   Kind = "fetch-tree"   // a fetch of project Name, or of Name:Path in SnapshotID, wrote Files
	RestoreTree Kind = "restore-tree" // the same after the promised failure
)

// Operations on blobs.
const (
	ReadSnapshot Kind = "read-snapshot" // a range of Name:Path in SnapshotID, the version Hash, was read from fragments
	Prune        Kind = "prune"         // the snapshots of Name were pruned, except the last Count
	Compact      Kind = "compact"       // a compaction of Name replaced Count stripes
	ReleaseTree  Kind = "release-tree"  // all of Name was released
	Reclaim      Kind = "reclaim"       // from the end of the faults until Name's pruned or released data was gone
)

// Operations on regions and holds.
const (
	Narrow      Kind = "narrow"       // the only file of collection Name was protected in Regions
	ListRegions Kind = "list-regions" // Files maps each such collection to the regions of its stripes
	Retain      Kind = "retain"       // Name:Path, with Hash, was protected until long after the run
	Freeze      Kind = "freeze"       // a project that pins it was frozen
	Archive     Kind = "archive"      // it was archived, and its original then deleted
	ReleaseHeld Kind = "release-held" // it was released
	RestoreHeld Kind = "restore-held" // it was read after the promised failure
	ExceedQuota Kind = "exceed-quota" // a new file was protected with a quota of 0; Detail has the refusal, if any
)

// Events of the extended load, and of an upgrade.
const (
	ExtendedLoad  Kind = "extended-load"   // the history has the extended load
	Allow         Kind = "allow"           // the access Name, of GetAccessName, was allowed
	Deny          Kind = "deny"            // it was denied
	Probe         Kind = "probe"           // it was used
	StartJob      Kind = "start-job"       // a job or a schedule of Name:Path was started
	FinishJob     Kind = "finish-job"      // a job saved Name, which held the tree Files, as SnapshotID, or it ended without that
	CancelJob     Kind = "cancel-job"      // a schedule was cancelled, and the file Name:Path then written in its directory
	ListJobCopies Kind = "list-job-copies" // Files are those of Name that have a durable copy
	RefreshMirror Kind = "refresh-mirror"  // 'fetch --mirror' of project Name left the tree Files
	Upgrade       Kind = "upgrade"         // the nodes of Site restarted on the release under test
)

// The features that give an access.
const (
	MembershipFeature      = "membership"
	CollectionGrantFeature = "collection-grant"
	GuestFeature           = "guest"
	GuestPolicyFeature     = "guest-policy"
	ListingFeature         = "listing"
)

// AccessFeatures lists them all.
var AccessFeatures = []string{MembershipFeature, CollectionGrantFeature, GuestFeature, GuestPolicyFeature, ListingFeature}

// GetAccessName returns the Name of the events of one access that feature gives.
func GetAccessName(feature, id string) string { return feature + " " + id }

// Events of the scenarios. The commands on one object do not overlap.
const (
	Scenario Kind = "scenario" // the history is one of the scenario Name
	Command  Kind = "command"  // the command Detail made object Name give Hash, or nothing if that is empty
	Observe  Kind = "observe"  // object Name gave Hash, or nothing
	Leave    Kind = "leave"    // Site asked to leave
)

// The names of the scenarios.
const (
	OppositeCommandsScenario = "opposite-commands"
	DeparturesScenario       = "departures"
	RebalancingScenario      = "rebalancing"
)

// Faults and observations.
const (
	Setup           Kind = "setup"            // Site has Regions and PledgedBytes
	Fault           Kind = "fault"            // the fault Detail affected Sites, and Disk if set
	Crash           Kind = "crash"            // the process Name ended or panicked without a fault that explains it
	Manifest        Kind = "manifest"         // Site listed Stripe, which differs from its last listing
	SiteUsage       Kind = "site-usage"       // one listing of the manifests put UsedBytes on Site
	DiskSize        Kind = "disk-size"        // the file system of Disk at Site has CapacityBytes
	DiskSample      Kind = "disk-sample"      // the disks of Site held the fragments of Stripe at one instant
	MissingFragment Kind = "missing-fragment" // Disk lacked a fragment that manifests listed before and after
	ForeignWrite    Kind = "foreign-write"    // Site changed a disk of another federation
	ReplicaDigest   Kind = "replica-digest"   // Site's replica of group Name had the digest Hash at LogIndex
)

// Outcome is the result of an operation.
type Outcome string

// A mutation with any outcome but OK may or may not take effect, also after it has returned.
const (
	OK          Outcome = "ok"
	Refused     Outcome = "refused" // denied or not found
	Unavailable Outcome = "unavailable"
	Corrupt     Outcome = "corrupt"
	Failed      Outcome = "failed"
)

// Event is one line of a history. Start and End are on one monotonic clock.
type Event struct {
	Kind    Kind          `json:"kind"`
	Start   time.Duration `json:"start_ns"`
	End     time.Duration `json:"end_ns"`
	Outcome Outcome       `json:"outcome,omitempty"`
	Error   string        `json:"error,omitempty"`
	Detail  string        `json:"detail,omitempty"`

	// Site is where the client or the observed replica or disk is.
	Site       string            `json:"site,omitempty"`
	User       string            `json:"user,omitempty"`
	Name       string            `json:"name,omitempty"`
	Path       string            `json:"path,omitempty"`
	Source     string            `json:"source,omitempty"`
	Hash       string            `json:"hash,omitempty"`
	Files      map[string]string `json:"files,omitempty"`
	SnapshotID uint64            `json:"snapshot_id,omitempty"`
	Count      int               `json:"count,omitempty"`
	// The digests of the bytes that a read returned, and of those that were written at that range.
	ActualDigest   string `json:"actual_digest,omitempty"`
	ExpectedDigest string `json:"expected_digest,omitempty"`

	Sites         []string `json:"sites,omitempty"`
	Disk          string   `json:"disk,omitempty"`
	Regions       []string `json:"regions,omitempty"`
	PledgedBytes  uint64   `json:"pledged_bytes,omitempty"`
	UsedBytes     uint64   `json:"used_bytes,omitempty"`
	CapacityBytes uint64   `json:"capacity_bytes,omitempty"`
	LogIndex      uint64   `json:"log_index,omitempty"`
	Stripe        *Stripe  `json:"stripe,omitempty"`
}

// The states of a stripe. DeletedState marks one that is no longer listed.
const (
	ReservedState  = "reserved"
	CommittedState = "committed"
	DeletedState   = "deleted"
)

// Stripe is a line of 'fedstore stripe list --json', or the part of a stripe on one site's disks.
type Stripe struct {
	ID           uint64     `json:"id"`
	State        string     `json:"state,omitempty"`
	Region       string     `json:"region,omitempty"`
	Layout       string     `json:"layout,omitempty"`
	PayloadBytes uint64     `json:"payload_bytes,omitempty"`
	Fragments    []Fragment `json:"fragments"`
}

// Fragment is one fragment in a manifest or on a disk.
type Fragment struct {
	Group      int    `json:"group"`
	Index      int    `json:"index"`
	Site       string `json:"site,omitempty"`
	Disk       string `json:"disk"`
	Generation uint64 `json:"generation"`
	Size       uint64 `json:"size,omitempty"`
	Hash       string `json:"hash,omitempty"`
}

// String returns the event in at most 400 bytes, for reports.
func (e Event) String() string {
	start, end, kind := e.Start, e.End, e.Kind
	var fields map[string]any
	encoded, _ := json.Marshal(e)
	_ = json.Unmarshal(encoded, &fields)
	for _, key := range []string{"kind", "start_ns", "end_ns", "stripe", "files"} {
		delete(fields, key)
	}
	encoded, _ = json.Marshal(fields)
	return fmt.Sprintf("[%.3f, %.3f] %s %.400s", start.Seconds(), end.Seconds(), kind, encoded)
}

// Recorder writes a history as gzip-compressed JSON lines. It is safe for concurrent use.
type Recorder struct {
	// StartTime is the origin of the events' times.
	StartTime time.Time

	mutex      sync.Mutex
	file       *os.File
	compressor *gzip.Writer
	firstError error
	summaries  []Event
}

// NewRecorder creates the history file at path.
func NewRecorder(path string) (*Recorder, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	return &Recorder{StartTime: time.Now(), file: file, compressor: gzip.NewWriter(file)}, nil
}

// GetTime returns the time since StartTime.
func (r *Recorder) GetTime() time.Duration { return time.Since(r.StartTime) }

// Record appends event. An End of 0 is set to the current time.
func (r *Recorder) Record(event Event) {
	event.End = cmp.Or(event.End, r.GetTime())
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.firstError = cmp.Or(r.firstError, json.NewEncoder(r.compressor).Encode(event))
	r.summaries = append(r.summaries, Event{Kind: event.Kind, Outcome: event.Outcome, Name: event.Name, Count: event.Count})
}

// ListSummaries returns the events so far, with only their Kind, Outcome, Name and Count.
func (r *Recorder) ListSummaries() []Event {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.summaries)
}

// Close completes the file and returns the first write error.
func (r *Recorder) Close() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return errors.Join(r.firstError, r.compressor.Close(), r.file.Close())
}

// Load reads a history file and orders its events by Start.
func Load(path string) ([]Event, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decompressor, err := gzip.NewReader(bufio.NewReader(file))
	if err != nil {
		return nil, fmt.Errorf("read history %q: %w", path, err)
	}
	var events []Event
	for decoder := json.NewDecoder(decompressor); ; {
		var event Event
		if err := decoder.Decode(&event); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, fmt.Errorf("read event %d of history %q: %w", len(events), path, err)
		}
		events = append(events, event)
	}
	slices.SortStableFunc(events, func(a, b Event) int { return cmp.Compare(a.Start, b.Start) })
	return events, nil
}

// UnverifiedCopy replaces the hash of a file whose copy is unverified, in a ListCopies or an Observe event.
const UnverifiedCopy = "unverified"
