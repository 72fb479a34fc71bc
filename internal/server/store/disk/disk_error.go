package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// resourceErrors are the lack of a resource or of a permission. They say nothing about the stored bytes.
var resourceErrors = []syscall.Errno{
	syscall.ENOSPC, syscall.EDQUOT, syscall.EFBIG, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.ENOBUFS,
	syscall.EAGAIN, syscall.EACCES, syscall.EPERM,
}

func IsResourceError(err error) bool {
	return slices.ContainsFunc(resourceErrors, func(number syscall.Errno) bool { return errors.Is(err, number) })
}

// isExhaustionError reports whether err is a resource error other than the lack of a permission.
func isExhaustionError(err error) bool {
	return IsResourceError(err) && !errors.Is(err, fs.ErrPermission)
}

// IsMediaError reports whether err is any other failure of a system call on a file that may exist. File
// systems report damage in many ways, such as EIO, EBADMSG, EUCLEAN and ENOTDIR.
func IsMediaError(err error) bool {
	var number syscall.Errno
	return errors.As(err, &number) && !errors.Is(err, fs.ErrNotExist) && !IsResourceError(err)
}

// IsDamage reports whether err shows that a fragment on an attached disk needs to be written again.
func IsDamage(err error) bool {
	code := errcode.Get(err)
	return code != errcode.Unavailable &&
		(code == errcode.Corrupt || errors.Is(err, fs.ErrNotExist) || IsMediaError(err))
}

// IsInconclusive reports whether err leaves open whether a fragment on an attached disk is intact.
func IsInconclusive(err error) bool {
	return err != nil && errcode.Get(err) != errcode.Unavailable && !IsDamage(err)
}

// RecentProblems has, by kind of warning, the last error that starts no repair.
type RecentProblems struct {
	mutex  sync.Mutex
	byKind map[string]recentProblem
}

type recentProblem struct {
	message string
	time    time.Time
}

func (p *RecentProblems) AddProblem(kind, message string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.byKind == nil {
		p.byKind = map[string]recentProblem{}
	}
	p.byKind[kind] = recentProblem{message, time.Now()}
}

func (p *RecentProblems) AddIfResourceError(err error) {
	if IsResourceError(err) {
		p.AddProblem("disk_access_refused", "the store lacked a resource or a permission: "+errcode.FormatLine(err))
	}
}

// RemoveBefore forgets the problems that have not recurred since limit.
func (p *RecentProblems) RemoveBefore(limit time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	maps.DeleteFunc(p.byKind, func(_ string, problem recentProblem) bool { return problem.time.Before(limit) })
}

func (p *RecentProblems) ListWarnings() (warnings []*pb.Warning) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, kind := range slices.Sorted(maps.Keys(p.byKind)) {
		problem := p.byKind[kind]
		message := fmt.Sprintf("%s (%s ago)", problem.message, time.Since(problem.time).Round(time.Second))
		warnings = append(warnings, &pb.Warning{Kind: kind, Message: message})
	}
	return warnings
}
