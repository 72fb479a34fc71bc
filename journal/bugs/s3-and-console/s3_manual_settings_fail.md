# With the manual's settings, presigned URLs get 403 and rclone cannot list some names

**Found by** an independent test of S3 (a model).

**How it showed.** A URL of `aws s3 presign` got 403, and rclone had not ended after 60 s on names that XML cannot
hold.

**Cause.** Without a region, version 1 of the AWS CLI presigns with Signature Version 2. rclone asks a provider of
type Other for no URL encoding.

**Fix.** `s3 credentials` also exports `AWS_DEFAULT_REGION=fedstore`, and the manual sets rclone's
`list_url_encode`.

**Test.** `TestSettingsOfTheManualPresignAndCopyEveryName`, which runs the settings in docs/s3.md.
