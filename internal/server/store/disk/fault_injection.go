package disk

import "time"

// These methods let the tests of a whole store reach states that otherwise take 30 s or a restart.

// InjectHang makes the running check of target overdue.
func (s *Set) InjectHang(target *Disk) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	target.checkStart = time.Now().Add(-2 * diskCheckTimeout)
}

// ResetFailures forgets the write failures, the replaced directories and the recent problems.
func (s *Set) ResetFailures() {
	s.Problems.RemoveBefore(time.Now().Add(time.Hour))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, target := range s.disks {
		target.writeFailure, target.syncedDirectory, target.replacements.lastDirectory = nil, "", ""
	}
}
