package scan

// maxScanCount bounds the scans of a directory whose temporary files vanish during each.
const maxScanCount = 3

// RepeatScan calls runScan, which scans with job and commits the changes, again while paths vanish during it. They may have
// moved to a directory that it had already listed. Each repetition gets new job.Counts, after a call of discardReports.
func RepeatScan(job *Job, runScan func() error, discardReports func()) error {
	for scanCount := 1; ; scanCount++ {
		if err := runScan(); err != nil || scanCount == maxScanCount || job.Counts.VanishedCount.Load() == 0 {
			return err
		}
		discardReports()
		job.Counts = &Counts{}
	}
}
