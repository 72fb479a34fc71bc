# "Save" is refused once the project of the schedule is frozen

**Found by** an independent test.

**How it showed.** The form answered 403, and saved nothing.

**Cause.** It copied the project of the replaced schedule, and has no field to drop it.

**Fix.** If the job is refused with that project, the form starts it without. The page shows the resulting schedule.

**Tests.** `TestSaveFormDropsAProjectThatCannotBeUpdated`, and the script `save_form_is_refused_after_project_freezes.py`.
