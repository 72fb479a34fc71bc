package durability

import (
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/recovery"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

// These aliases serve importers that do not name the subpackages yet.
var AddBaseCounts = contentstate.AddBaseCounts
var AppendTreeEntry = contentstate.AppendTreeEntry

type BaseReader = contentstate.BaseReader
type Blob = contentstate.Blob
type BlobCursor = contentstate.BlobCursor

var CanHaveUnreadableCopies = contentstate.CanHaveUnreadableCopies
var CheckRegionVersion = contentstate.CheckRegionVersion
var CheckReplacedDeletion = contentstate.CheckReplacedDeletion
var CheckRestoreReleased = stripestate.CheckRestoreReleased

const CompactionDeadline = contentstate.CompactionDeadline

type CompactionPlanner = contentstate.CompactionPlanner
type CopyCursor = contentstate.CopyCursor
type CopyLifetime = contentstate.CopyLifetime

const CopyLost = contentstate.CopyLost
const CopyOffline = contentstate.CopyOffline
const CopyReadable = contentstate.CopyReadable

var CountRepairs = stripestate.CountRepairs
var CountStripes = stripestate.CountStripes
var DigestAcknowledgement = stripestate.DigestAcknowledgement
var EncodeItems = stripestate.EncodeItems

type EntryBatch = contentstate.EntryBatch

var FindDependentStripe = stripestate.FindDependentStripe
var FindDueSweep = contentstate.FindDueSweep
var FindHold = contentstate.FindHold
var FindSnapshotAt = contentstate.FindSnapshotAt
var GetBackedUpIndex = contentstate.GetBackedUpIndex
var GetBlob = contentstate.GetBlob
var GetCompactionStatus = contentstate.GetCompactionStatus
var GetCopy = contentstate.GetCopy
var GetCopyBlob = contentstate.GetCopyBlob
var GetCopyRegion = contentstate.GetCopyRegion
var GetFormatVersion = keyspace.GetFormatVersion
var GetHeader = keyspace.GetHeader
var GetHoldSet = contentstate.GetHoldSet
var GetKeyUsage = stripestate.GetKeyUsage
var GetLastRestore = stripestate.GetLastRestore
var GetManifestCopy = contentstate.GetManifestCopy
var GetMovedRecord = contentstate.GetMovedRecord
var GetProtectTime = contentstate.GetProtectTime
var GetRangeStripeID = contentstate.GetRangeStripeID
var GetRequestResult = contentstate.GetRequestResult
var GetRestoreLogIndex = stripestate.GetRestoreLogIndex
var GetRetainUntil = contentstate.GetRetainUntil
var GetSessionStripe = contentstate.GetSessionStripe
var GetSharedStripeCount = stripestate.GetSharedStripeCount
var GetSnapshot = contentstate.GetSnapshot
var GetSnapshotState = contentstate.GetSnapshotState
var GetStripe = stripestate.GetStripe
var GetStripeWithoutHashes = stripestate.GetStripeWithoutHashes
var HasDegradedPin = contentstate.HasDegradedPin
var HasHold = contentstate.HasHold
var HasSeveralRegions = contentstate.HasSeveralRegions
var HasUnconfirmedDisk = stripestate.HasUnconfirmedDisk

type IndexedGroup = stripestate.IndexedGroup

var IsDiskEmpty = stripestate.IsDiskEmpty
var IsKept = contentstate.IsKept
var IsOutsideSnapshots = contentstate.IsOutsideSnapshots
var IsPinnedAs = contentstate.IsPinnedAs
var IsPreserved = stripestate.IsPreserved
var IsRecovered = stripestate.IsRecovered
var IsReferenced = contentstate.IsReferenced
var IsRetention = contentstate.IsRetention
var IsSaved = contentstate.IsSaved
var IsStripeLost = contentstate.IsStripeLost
var IsSweepDue = contentstate.IsSweepDue
var ListApprovals = contentstate.ListApprovals
var ListCopyStripeIDs = contentstate.ListCopyStripeIDs
var ListDeletions = stripestate.ListDeletions
var ListExtractedKeyPrefixes = contentstate.ListExtractedKeyPrefixes
var ListHoldSets = contentstate.ListHoldSets
var ListHolders = contentstate.ListHolders
var ListLabelSalts = stripestate.ListLabelSalts
var ListMarkedCollections = contentstate.ListMarkedCollections
var ListRegionRules = contentstate.ListRegionRules
var ListSitesWithReplacedFragments = contentstate.ListSitesWithReplacedFragments
var ListSnapshots = contentstate.ListSnapshots
var ListStoreDeletions = stripestate.ListStoreDeletions
var ListStoreDeletionsAfter = stripestate.ListStoreDeletionsAfter
var ListUncopiedSuccessors = contentstate.ListUncopiedSuccessors
var ListVersionsByType = contentstate.ListVersionsByType
var LoadRegionRules = contentstate.LoadRegionRules
var LoadSiteTable = keyspace.LoadSiteTable
var LoadSweptCheck = contentstate.LoadSweptCheck

type LossDetector = contentstate.LossDetector

const MaxCopyBatchSize = contentstate.MaxCopyBatchSize
const MaxDeletionBatchSize = stripestate.MaxDeletionBatchSize
const MaxDisksPerStore = stripestate.MaxDisksPerStore
const MaxHoldBatchSize = contentstate.MaxHoldBatchSize
const MaxRepairBatchSize = stripestate.MaxRepairBatchSize
const MaxStripesPerReservation = contentstate.MaxStripesPerReservation

var MayUseRepairRoom = contentstate.MayUseRepairRoom
var NeedsSummaries = contentstate.NeedsSummaries
var NewBaseReader = contentstate.NewBaseReader
var NewBatchReader = keyspace.NewBatchReader
var NewBlobCursor = contentstate.NewBlobCursor
var NewChargeTrailersCommand = stripestate.NewChargeTrailersCommand
var NewCopyCursor = contentstate.NewCopyCursor
var NewExportCommand = contentstate.NewExportCommand
var NewLinkCommand = contentstate.NewLinkCommand
var NewPruneForecast = contentstate.NewPruneForecast
var NewReferenceReader = contentstate.NewReferenceReader
var NewRepairTask = stripestate.NewRepairTask
var NewRestoredRegions = recovery.NewRestoredRegions
var NewReuseJudge = contentstate.NewReuseJudge
var NewSummarizeCommand = contentstate.NewSummarizeCommand
var NewSweeper = contentstate.NewSweeper
var NewSyncSitesCommand = contentstate.NewSyncSitesCommand
var NewTargetRecovery = contentstate.NewTargetRecovery
var NewTreeReader = contentstate.NewTreeReader
var NewUnreleasedError = stripestate.NewUnreleasedError
var OmitStagedHashes = contentstate.OmitStagedHashes
var PinUnneededHolds = recovery.PinUnneededHolds
var PlanErasureConfirmation = stripestate.PlanErasureConfirmation
var PlanPartRelease = contentstate.PlanPartRelease
var PlanSnapshotExpiries = contentstate.PlanSnapshotExpiries
var PrepareRestore = recovery.PrepareRestore

type PrunedCopy = contentstate.PrunedCopy

var RecordCollectionRegions = recovery.RecordCollectionRegions

type ReferenceReader = contentstate.ReferenceReader
type RegionRules = contentstate.RegionRules

const RequiredBackupCount = contentstate.RequiredBackupCount

type RestoredRegions = recovery.RestoredRegions

const ResumptionPeriod = contentstate.ResumptionPeriod

type ReuseJudge = contentstate.ReuseJudge

var SampleStripe = stripestate.SampleStripe
var ScanBlobs = contentstate.ScanBlobs
var ScanExpiredCopies = contentstate.ScanExpiredCopies
var ScanFutureReleases = contentstate.ScanFutureReleases
var ScanGroups = stripestate.ScanGroups
var ScanHolds = contentstate.ScanHolds
var ScanMarkedCopies = contentstate.ScanMarkedCopies
var ScanPackItems = stripestate.ScanPackItems
var ScanReleasedCopies = contentstate.ScanReleasedCopies
var ScanRepairs = stripestate.ScanRepairs
var ScanReplacedStripes = contentstate.ScanReplacedStripes
var ScanSessions = contentstate.ScanSessions
var ScanStripes = stripestate.ScanStripes
var SelectPrunedSnapshots = contentstate.SelectPrunedSnapshots

type SiteTable = keyspace.SiteTable

var SliceRange = contentstate.SliceRange

type Sweeper = contentstate.Sweeper
type TreeEntry = contentstate.TreeEntry
type TreeReader = contentstate.TreeReader
