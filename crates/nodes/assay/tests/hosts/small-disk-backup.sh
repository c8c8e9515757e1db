# A new disk that cannot hold its share stops no backup, even if it is emptied during that.
. ./world.sh

NOTARY=/var/lib/assay/notary
is_full() { assay cluster status | grep 'catching up.*disk is full'; }

init_grid
public pc 101
on pc assay worker run --dir $WORK/pc/worker --cores 1 --upload unlimited --download unlimited \
    --invitation "$(invitation pc)" >pc/worker.log 2>&1 &
reads reads.fa 300000
expect_result "$(submit reads.fa)" reads.fa

say "a disk is emptied during a backup, and fills up before it has its share"
eventually assay cluster begin-backup
on h3 systemctl stop assay-notary
on h3 mount -t tmpfs -o size=128k,mode=777 tmpfs $NOTARY/store
on h3 systemctl start assay-notary
eventually is_full

say "the others have what it lacks"
for n in 1 2 3; do eventually on "h$n" assay backup-host "h$n.tar"; done
assay cluster end-backup | grep "is complete"
