# disks-8: another cluster's directory was taken if both had the default name

Status: fixed

An independent test of the disks (a model) found it: the foreign log overruled two intact ones (`testing/bugs/disks/other-clusters-disk-is-taken.py`).

A directory's identity was only the two names. It now also has a mark of the cluster's secret. A backup must still open after a rotation, so `key rotate add` keeps the first 64 bits of the secret, from which the mark is derived. The other 192 are new.

The tests are `data_is_refused_without_its_records_or_under_another_clusters_key` and `a_directory_of_another_cluster_with_the_same_names_is_refused`.

A cluster whose key is made anew, and not rotated, needs a line removed from each `identity.toml`. A directory of 0.4.0 has no mark until its first start, and two clusters that share a key and a name are not told apart here.
