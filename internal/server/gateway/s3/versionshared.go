package s3

import (
	"time"

	"github.com/fedstore/fedstore/client"
)

// A credential_process gives each process its own key, and nothing in a request identifies the job. So the process keys of
// one user also have shared records, in the files of the current day. Those of the previous day still count.

// getSharedKey returns the key under which the process keys of key's user are recorded on the day of moment.
func getSharedKey(key accessKey, moment time.Time) accessKey {
	return accessKey{id: "\x00processes of " + key.userName, expiry: moment}
}

// recordSharedListing records a page of a listing for all process keys of key's user. largeFiles are among files, and are
// recorded without a limit.
func (l *VersionLog) recordSharedListing(key accessKey, bucket string, files, largeFiles []client.Entry) error {
	shared := getSharedKey(key, l.clock.GetTime())
	if l.isListingLogFull(shared) {
		_, err := l.recordVersions(shared, bucket, largeFiles...)
		return err
	}
	return l.recordListedFiles(shared, bucket, files...)
}

// recordSharedVersion records file for all process keys of key's user. If mayContinue is set, it reports whether the
// request may continue another process's download of another version. That is not so if key has listed file, as a sync does.
func (l *VersionLog) recordSharedVersion(key accessKey, bucket string, file client.Entry, mayContinue bool) (hasConflict bool, _ error) {
	now := l.clock.GetTime()
	today, yesterday := getSharedKey(key, now), getSharedKey(key, now.Add(-24*time.Hour))
	hasOtherVersion, err := l.recordVersions(today, bucket, file)
	if err != nil || !mayContinue {
		return false, err
	}
	if listed, err := l.findListedVersion(key, bucket, file); err != nil || listed.isLatest || l.isListingLogFull(key) {
		return false, err
	}
	for _, shared := range []accessKey{today, yesterday} {
		listed, err := l.findListedVersion(shared, bucket, file)
		if err != nil {
			return false, err
		}
		hasOtherVersion = hasOtherVersion || listed.hasOtherVersion
	}
	sent, err := l.searchFiles(getDayPrefix(yesterday), yesterday, bucket, file)
	return hasOtherVersion || sent.hasOtherVersion, err
}
