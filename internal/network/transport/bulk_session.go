package transport

import "context"

// OpenBulkSession opens the multipath session that large requests to target would use, if there can be one. It continues
// in the background if ctx ends first.
func (d *Dialer) OpenBulkSession(ctx context.Context, target Target) error {
	if !d.canUseMultipath(target) {
		return nil
	}
	stream, err := d.dialStream(ctx, target, protocolBulk, 0)
	if err == nil {
		_ = stream.Close()
	}
	return err
}
