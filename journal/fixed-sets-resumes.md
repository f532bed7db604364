# An unpaired resume of a fixed set counts as one to the actor alone

The fixes of [latch-4](bugs/0.8.0/latch-4.md) and [latch-5](bugs/0.8.0/latch-5.md) need a resume's set. `note_set` logs that for a fixed set only if a rule pairs the resume. So a fixed set's resume still voids another set's late stop, as an outside test shows. By reading, it also still ends the stop of a set that has its own default.

[The patch](fixed-sets-resumes.patch) logs the set for every trip's resume. It has not been built or run.
